# What release 0.8.0 leaves open

The work on it mended the wrong answers that 0.7.0 had left, and began dead switches, speed, hubs and edits of machines. **No target of speed is met.**
[The known issues](../../docs/known-issues.md) have each open bug's symptom.

## What comes first

1. **[`cloud` at full size fails](cloud-on-0.8.0.md),** with dropped probes, wrong refusals and a p99 of 63 s. Trace the drops first, since they break a promise, and then the collapse during the agents' upgrade.
2. **The simulation's judge of late refusals [was loosened](../bugs/seeds-behind-windows.md),** with no second reader, and the late rollbacks behind it are not traced. Then bring back [the prompt freeing of attachments](../decisions/vacant-attachments.md), which `cloud` needs.
3. **`audit.load` still fails on drops.** One cause, [the leases' echoes](../bugs/echoes-lost-a-bit.md), is mended at level 11, but the audit has not been run since. [The others](second-look-at-0.8.0.md#the-load) are open (9-T8). Its run with `--upgrade-from` has yet to pass.
4. **[`release` at full size](release-on-0.7.0.md)** was three times slower on 0.7.0 than on the first version, and has not been run at that size since.

## Wrong answers that remain

Each has had a fix, a real attempt or an argument.

| what | why it stays |
|---|---|
| 5-F1, later fragments | Three attempts failed. The only way that stops them loses allowed datagrams |
| 3-T24, a forged error about another's connection | [A cure works](../bugs/icmp-error-outlives-its-rule.md#what-is-left), but takes up to a third more entries. Two cheaper ones are left to try. Sides of over 256 prefixes keep the old rule |
| A lease whose attachment was removed for a while, or restored | [Nothing is left to carry its end](../bugs/lease-outlived-its-dhcp.md#what-is-left) |
| K11 and K12 | The cluster or the agent is in the state of an honest one. The arguments for [K11](../bugs/agents-remember-revocations.md#why-the-rest-stays) and [K12](../bugs/second-controller-vouches.md#why-the-agent-with-one-address-stays) have had [a second reader](second-look-at-0.8.0.md), who found K12 a trade-off |

No test counts the packets of a tenant that commits during `hitless-restart-ovs`. `audit.kernel` could, by committing in that step, but its guest got too little of two shared cores to start its agents.

## Dead switches

Commits go on without silent edges and isolated switches, and callers are told at once. Planned reboots, urgent denies and the edits of the fabric are built, and so are Y3 to Y7 and Y9. These are left:

- 8-T3, U7, Y2, a spare controller, and readiness when all deciding threads are stuck.
- Without a loss of carrier, isolation takes 12 to 15 s. `never_whole.py` waits for 4 s, and did not pass even with 15 s, because commits were late.
- C1 and K14 remain for mute switches. From its fourth outage in five minutes, a flapping switch is held out for longer than the checker excuses.
- Nine halls in one edit delay other commits by 7.9 s. One hall takes 0.8 to 1.2 s.

## Speed

| what | state |
|---|---|
| [A wide commit](../decisions/packed-commits.md) | 0.87 of 0.6.0's median by gRPC, against a must of 0.65. The owner's sums, cheap old versions and preparing during the begin are not built |
| [The controllers' upgrade](../decisions/rehearsing-while-spared.md) | The first cure is built. It lowered the p99 at 20 commits a second, and is far from 400 ms at 500. The upgrade takes twice as long, so a kill can meet it and cost the majority, as `peak` may. The second cure is not built |
| The agents' upgrade and a paused leader | No clear gain |
| One caller's load, loading, memory and a cold start | Not begun |

## Hubs

[Hubs](../decisions/hubs.md) run, in the lab and in the simulation, and have a package and a page. Summaries and an epoch in one message are not built.
The extra hop was 3 to 6 ms on a crowded machine. Killing a hub of 1,200 switches delayed a commit by 4.8 s, which is not traced. Neither `release` nor `cloud` has run with hubs, and 24,000 switches only as stand-ins for agents.

## A cloud's needs

[Edits](../decisions/edits.md) work through every interface, and with Linux hosts on Open vSwitch. A single machine joins in time. A burst of 1,000 takes 10 to 16 s on a quiet machine, against a must of 5,
and `cloud` doesn't send edits, since it ran worse with them (branch `edits-cloud`). [Peering](../decisions/peering.md) works on Open vSwitch, but the simulation and the audit don't know it. There is a driver for Neutron. Translation and counts are not begun.

## The testing

- Many new tests were not seen failing first. 20,000 fresh seeds have not been run since 0.6.0.
- The changed tests and judges have had [a second reader](second-look-at-0.8.0.md), but for that reader's own: `TenantHistory.recordRefusal`, and the audit's `probe` and `last_reply`. Y3 to Y9 were tried only by their author.
- Most changes were merged after their own tests only, and the whole check did not run on the final commit. Its jobs ran in parts, on a host that took up to 39% of the CPU away. `ChaosIT`'s lone part and `strict-chaos` did not run, and `audit` last ran before the final merges.
- `OutdatedMembersTest.underTlsAVoterThatMissedAChangeLetsTheNewcomerIn` timed out once in four runs, with `c` restarted, at a load average of about 100. The cluster gave no read for 90 s. That is not traced.

## Traps

- This release runs at levels 9, 10 and 11. Level 11 is pinned, so the next change of a format takes level 12.
- From level 11 a commit beside a silent edge is often made where it used to wait. A test that wants it to wait must change what other switches' packets meet there.
- An adoption whose file names no `subnets` is usually held back as `unknown`, so older scripts need `--accept unknown` or a subnet.
