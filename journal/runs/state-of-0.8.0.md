# What release 0.8.0 leaves open

The work on it mended most of the wrong answers that 0.7.0 had left. It added isolation, hubs, edits of machines, a driver for Neutron and peering. **The main targets of speed are not met.**
[The known issues](../../docs/known-issues.md) have each open bug's symptom, and [one table](where-the-time-went-on-0.8.0.md) shows where the time goes.

## What comes first

1. **`cloud` at full size fails on one machine,** with dropped probes, wrong refusals and a p99 of 84 s. It keeps up until its leader is killed, and then overload feeds itself. [A queue of its own for new calls](where-the-time-went-on-0.8.0.md#what-stands-in-the-way) is the next thing to build. The drops that were traced are [rebooted leaves that return late](../bugs/late-returns.md).
2. **At 500 commits a second, the controllers' upgrade has [a p99 of 10 s](../decisions/surveys-after-a-handover.md#at-500-commits-a-second-the-must-is-far-off),** against a must of 400 ms. It is not traced, and the rehearsal may be the cause.
3. **`audit.load` passed only two of its last eleven runs.** One cause, [the leases' echoes](../bugs/echoes-lost-a-bit.md), is mended at level 11, but that seed still loses packets. [The others](second-look-at-0.8.0.md#the-load) are open (9-T8). Its run with `--upgrade-from` has yet to pass.
4. **The wrong answers below that have a fix left to try:** 3-T24, 9-N4 and K12.

## Wrong answers that remain

Each has had a fix, a real attempt or an argument.

| what | why it stays |
|---|---|
| 5-F1, later fragments | Three attempts failed. The only way that stops them loses allowed datagrams |
| 3-T24, a forged error about another's connection | [A cure works](../bugs/icmp-error-outlives-its-rule.md#what-is-left), but takes up to a third more entries. Two cheaper ones are left to try. Sides of over 256 prefixes keep the old rule |
| A lease whose attachment was removed for a while, or restored | [Nothing is left to carry its end](../bugs/lease-outlived-its-dhcp.md#what-is-left) |
| 9-N4, a change that Neutron has taken back while its commit was on its way | [It was found last](second-look-at-neutron.md), and no fix has been tried |
| K11 and K12 | The cluster or the agent is in the state of an honest one. The arguments for [K11](../bugs/agents-remember-revocations.md#why-the-rest-stays) and [K12](../bugs/second-controller-vouches.md#why-the-agent-with-one-address-stays) have had [a second reader](second-look-at-0.8.0.md), who found K12 a trade-off |

No test counts the packets of a tenant that commits during `hitless-restart-ovs`. `audit.kernel` could, by committing in that step, but its guest got too little of two shared cores to start its agents.

## Dead switches

Commits go on without silent edges and isolated switches, and callers are told at once. Planned reboots, urgent denies and the edits of the fabric are built, and so are Y2 to Y7 and Y9. These are left:

- The rest of U7, and a spare controller.
- Without a loss of carrier, isolation takes 12 to 15 s. `never_whole.py` waits for 4 s, so it still fails on late commits, though none is refused.
- C1 and K14 remain for mute switches. From its fourth outage in five minutes, a flapping switch is held out for longer than the checker excuses.
- Nine halls in one edit delay other commits by 7.9 s. One hall takes 0.8 to 1.2 s.

## Speed

| what | state |
|---|---|
| [`release`](release-on-0.8.0.md) | At a quarter of the size its p99 is 0.75 of the first version's, against a must of 0.5. At full size it was 287 ms in one run, with no baseline beside it |
| [A wide commit](../decisions/packed-commits.md) | 0.87 of 0.6.0's median by gRPC, against a must of 0.65. The owner's sums, cheap old versions and preparing during the begin are not built |
| [The controllers' upgrade](../decisions/rehearsing-while-spared.md) | The first cure is built, and [surveys are paced](../decisions/surveys-after-a-handover.md). The upgrade takes twice as long, so a kill can meet it and cost the majority, as `peak` may. The second cure is not built |
| The agents' upgrade and a paused leader | Replaced agents cost twice the CPU, half of it for signs of life. A pause still costs the election's 250 ms |
| One caller's load | At twice the capacity, another token's slowest commit took 3 s, against a must of 1. Watchers and a huge tenant were not measured |
| Loading, memory, a cold start and the comparison with OVN | Not begun |

## Hubs

[A release day at 24,000 switches](24000-switches.md) with 100 million rules kept every promise in one run, with a p99 of 1.4 s against a must of 0.5. Most of its slowest commits belonged to a controller on a slow machine, which kept its shards.
Summaries and an epoch in one message are not built, since the profiles show little to gain. `cloud` has not run with hubs.

## A cloud's needs

[Edits](../decisions/edits.md) work through every interface, and with Linux hosts on Open vSwitch. A single machine joins in time. A burst of 1,000 takes 10 to 16 s on a quiet machine, against a must of 5,
and `cloud` doesn't send edits, since it ran worse with them (`83b8674d`). So the driver and peering were built before edits were finished.

[The driver for Neutron](../decisions/neutron-driver.md) reads a whole network for each call, which takes 3 s at 3,000 ports, and it has not loaded 10,000. No Nova has driven it. P235 was narrowed after [its test](second-look-at-neutron.md).
[Peering](../decisions/peering.md) works on Open vSwitch, but the simulation and the audit don't know it, and it is untried on the kernel datapath. Translation and counts are not begun.

## The testing

- Many new tests were not seen failing first. 20,000 fresh seeds have not been run since 0.6.0.
- The changed tests and judges have had [a second reader](second-look-at-0.8.0.md). `TenantHistory.recordRefusal` always grants a window its 4 s of extension, and a restore doesn't take its windows back. No forgery tests a drop beside an isolation.
- Y2 to Y9, the eviction of dark edges beyond the limit of isolations, and the change to rule 1 for [late returns](../bugs/late-returns.md) were tried only by their authors and by the check. A client's second address and the inbox's second lane have no test of their wiring.
- Most changes were merged after their own tests only. The whole check passed on `30e193ed`, in 39 minutes. Only the mending of the echoes came later, and the jobs that use Open vSwitch were run again with it.
- `OutdatedMembersTest.underTlsAVoterThatMissedAChangeLetsTheNewcomerIn` timed out once in four runs, with `c` restarted, at a load average of about 100. The cluster gave no read for 90 s. That is not traced, and 25 more runs under load passed.

## Traps

- This release runs at levels 9, 10 and 11. Level 11 is pinned, so the next change of a format takes level 12.
- From level 11 a commit beside a silent edge is often made where it used to wait. A test that wants it to wait must change what other switches' packets meet there.
- An adoption whose file names no `subnets` is usually held back as `unknown`, so older scripts need `--accept unknown` or a subnet.
- A test must [hold a fault until it ends it](../../testing/rig/src/test/java/dev/hitless/cli/HeldFault.java). An outage of 40 s hid that `probe` waited for a switch that was off, and failed the check by a race.
- In an idle lab of Open vSwitch, BFD was seen to flap every 3 s. That was before the echoes were mended, and is not traced.
