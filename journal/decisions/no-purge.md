# Waiting for Open vSwitch's flow cache, instead of purging it
<!-- topic: Agents and switches -->

## The problem

After every bundle the agent purged the flow cache, flushed the datapath and purged again, [so that a confirmed write was true of packets](flow-cache-lag.md).
That had only ever run on the user-space datapath. A study on the kernel datapath, in an emulated guest, found that it makes `ovs-vswitchd` abort with
`Invalid ukey transition`: 7 times in 5 commits, with 54 to 67% of another tenant's packets lost, and every commit answered as in force. A purge deletes the record of a
flow that a handler thread is still installing. One purge alone has the same race. Commits also reordered 3 to 4% of the packets of a bridge that no agent had,
and on the user-space datapath 20 commits a second halved a neighbour's throughput.

## The choice

The cache is left alone. Open vSwitch's revalidators revise it by themselves after each change, and the agent only finds out when they are done.

**A wait is two passes** (`Revalidators`), since the pass that ends first may have begun before the change. Three details come from reading the source of 3.1.0:

- The daemon tells the revalidators of a change at the start of its main loop's next round, and may serve a barrier in the same round as the change. So the wait begins with a
  call on the control socket and then a barrier, which can't share a round. We did not see the race, and only read it.
- An idle revalidator sleeps for half a second. A delete that matches nothing wakes it. It is sent after the request to wait, so the pass can't end unnoticed. Passes begin at least 5 ms apart, so a wait takes about 10 ms at best.
- Each wait has its own connection. With one shared connection a change would first wait for the wait under way, and take up to four passes.

**Only some writes wait** (`FlowCache`). One entry of table 0 matches the whole source address, so every cached flow is for one stamp, and none can catch a version that no packet has carried.

| a write that | waits | why |
|---|---|---|
| prepares a version, or undoes a prepare | no | No packet has had that stamp |
| collects a version | no | A straggler is forwarded by its own version's rules for one more pass |
| flips | yes | Cached flows write the old stamp |
| gives up an attachment | yes | Another tenant may get the place next |
| repairs what a committed version sees | yes | Drops or wrong rules are cached |
| anything else: fixtures, links, ports, mends, a takeover, a stranger's write | yes, and all reports wait with it | They are rare, so nobody has to reason about them |

A transit switch can't tell a prepare from a repair, since both add a row. So a write now names the committed stamp. A write of the release before names none, and waits.
The entry needs format level 6, since an older agent would delete it. The agent doesn't rely on the level, though: each wait traces a packet, and prepares skip their wait only while the trace shows the whole address in the key.

**Later bundles go on meanwhile.** The wait holds back answers, and not the switch. A write's answer may overtake another tenant's, and so may an echo. A survey waits for every change before it and is never overtaken,
because the controllers take the last word of a stream as true. A repeated flip changes nothing, and still waits for the first. If no wait ends for 10 s, the agent ends its streams, as for a switch that hangs.

## Where the purge had to stay

The purge was first deleted altogether. Within minutes a lab on Open vSwitch lost 26 probes, up to 330 ms after `IN_FORCE`, in a workload whose port filters come and go. Cached flows may overlap: a narrow one stays when a rule goes, and a wide one is added beside it.
The user-space datapath of 3.1.0 modifies a flow by looking up its key, so it can revise the wide one twice and leave the narrow one with its old stamp for good. Open vSwitch mended that in 3.1.3 and 3.2.0 (its commit `21410ff80`). The kernel is given each flow's id, and we take it to be unaffected, but have not run overlapping flows on it.
Our tests had missed it, because all their rules had one prefix length. One now makes two flows overlap.

So on a user-space datapath before 3.1.3, which includes Debian 12's, each wait is the old purge. It doesn't crash there, and it now happens only where a wait is needed. The version is the one in the database, and none counts as old.
Turning megaflows off would also end the overlaps, but costs every short connection a lookup for good. Making each flip examine a new bit would have the flows deleted instead of modified, but gives every tenant a mask of its own. Neither was built.

## What was not built

| option | why not |
|---|---|
| Waiting inside each request, as the purge did | The study measured a median of 400 ms a commit with 10,000 flows, since every bundle waited for the one before |
| Keeping the purge as an option for large caches | On the kernel datapath it is the crash |
| `revalidator/pause` and `resume` as the sign of a pass | It stops the main thread, which also forwards in user space, and an agent that dies between the two leaves the cache unrevised for good |
| Refusing a daemon that has several datapath types, where `revalidator/wait` fails | A user-space bridge beside a kernel bridge for management follows our own advice. There the agent sets the flow limit to a marker, and polls until the end of a pass has lowered it. That overrides the adaptive limit, so it is used nowhere else |

## Measurements

**The kernel datapath**, by the study's own script: 0 aborts in 32 commits, and 0 of 60,000 packets lost. Beside 8 commits, 1 of a bystander's 40,557 packets missed the cache. 75 were reordered, but so were 297 of 73,368 with no commit, since the guest was starved.
Its trial of stale packets was stopped before it ended. In [the project's guest](kernel-guest.md) no commit reordered a neighbour's datagram, and none was mixed or stale. There 0 to 3 of the committing tenant's own were reordered in a run, while its path changed.

**The user-space datapath**, by `scripts/measure-flow-cache`: a neighbour's TCP stream beside 20 commits a second, on three bridges of one daemon. It ran on 3.1.0, with the database saying 3.1.3 so that the agent waits. All runs shared four cores with other work.

| run | load average | flows offered; cached | Mbit/s alone | kept beside commits: median (range) | one commit at a time, ms: p50 / p99 | mixed or stale |
|---|---|---|---|---|---|---|
| 1 | 110 | 100; 118 | 271 | 36% (15 to 60) | 92 / 137 | 0 of 5,740 |
| 2 | 150 to 210 | 100; 118 | 31 | 52% (4 to 62) | 235 / 505 | 0 of 6,191 |
| 2 | | 10,000; 9,665 | 56 | 17% (14 to 31) | 563 / 882 | 0 of 11,241 |
| 2 | | 100,000; 16,754 | 4 | 9% (0 to 28) | 384 / 768 | 0 of 13,329 |
| 3 | 50 to 130 | 100; 118 | 305 | **96%** (79 to 108) | 98 / 256 | 0 of 6,685 |

In runs 1 and 2 the daemon shared one session, and so one share of the scheduler, with the controllers and agents, whose work for the commits came out of its time. In run 3 it had its own, as it has in the script now. That run was stopped after its first row.

Two later runs of `9ef1648d` had 16 otherwise idle AMD EPYC cores each:

| flows offered; cached | Mbit/s alone | kept beside commits: medians (range of ten rounds) | commits at 20 a second, ms: p50 / p99 | one at a time | mixed or stale |
|---|---|---|---|---|---|
| 100; 118 | 278, 280 | 69%, 69% (63 to 95) | 101 / 213, 75 / 156 | 58 / 115, 62 / 124 | 0 of 10,065 |
| 10,000; 10,018 | 328, 357 | **78%, 70%** (60 to 90) | 176 / 255, 167 / 239 | 97 / 126, 90 / 116 | 0 of 13,293 |
| 100,000; 44,700 | 289, 299 | 58%, 51% (45 to 114) | 430 / 1,202, 385 / 857 | 268 / 390, 213 / 396 | 0 of 23,680 |

**So the goal of 85% is missed**, and run 3's 96% was not repeated. The loss is the same with 100 flows as with 10,000, so the cache is not its cause. On this datapath
one thread both forwards and serves OpenFlow. A cache of 100,000 was never reached, since the daemon lowered its own limit. The purge was not measured with this script, nor the kernel datapath, which forwards without that thread.

**A later profile showed that OpenFlow's work is not the cause.** With 10,000 flows, on four crowded cores, the forwarding thread spent no more time outside forwarding beside commits than without them. But it ran for 42% of the time in place of 80%,
and waited for a processor for 54%, while the daemon's other threads took 47% of one. The neighbour kept 41 and 50% in two such runs, and 91% with 100 flows, where the other threads took under 7%. Commits took 0.3 to 0.8 s there, so many shared a wave.
So what costs is the revalidators' passes, where they share a processor with that thread. Fewer calls to the daemon would gain little, and fewer passes would slow every commit. Nothing was changed.

## What is left

- A handler thread that has looked a new flow up before a flip, and is then kept from running for two passes, installs a stale flow after the answer. The next pass corrects it. The purge had the same window, and Open vSwitch offers no way to wait for handlers.
- A tenant's own commit makes each of its flows miss once on every switch after the edge. On the kernel datapath later packets can then overtake the one that missed, as for any new flow.
- Between a flip and its answer, an edge's flows change over during a whole pass (K32). That was a few milliseconds with the purge.

## Tests

`FlowCacheTest` has the table above. `OpenVswitchCacheTest` pauses the real revalidators, so that a missing wait always shows. It replaces a test that demanded an empty cache after a takeover with one that demands no hello, and no old stamp after it.
In the simulation two switches in five have a cache that lags by up to 300 ms, and no answer may contradict a frame in it. Three planted bugs skip the wait for a flip, for an attachment and for a repair.
Packets there don't go by the stale entries, since to the next switch an old stamp is the same as a packet that a link has held, which the simulation already does.
