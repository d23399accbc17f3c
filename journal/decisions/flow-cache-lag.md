# Open vSwitch's flow cache lags behind a bundle
<!-- topic: Agents and switches -->

The purge that was chosen here crashes the kernel datapath, and has been [replaced by a wait](no-purge.md). Its two scripts are at `5b814263`.

## The problem

Open vSwitch confirms a bundle when its tables have changed. Packets go by its flow cache, which a background thread
revises later. So "prepared", "in force" and "collected" could each be reported before they were true of packets.

## What was tried

`scripts/measure-flow-cache` fills the cache with 10,000 flows, changes the stamped version in a bundle, applies a cure,
and from then on counts the packets that still come out with the old stamp. Open vSwitch 3.1, dummy datapath, 30 flips
for each cure, 20 of them watched. The machine was very busy with other work.

| cure | ms to confirm, median / max | stale packets | longest lag, ms | ms for 10,000 packets: warm; after a flip |
|---|---|---|---|---|
| none | 0.3 / 1.8 | 4,446 | 60 | 700; 725 |
| `revalidator/wait` | 36 / 80 | 96 | 9 | 773; 725 |
| `revalidator/wait` twice | 346 / 518 | 0 | 0 | 687; 755 |
| **`revalidator/purge`** | 52 / 85 | 0 | 0 | 724; 815 |
| `flow-limit=0` | 0.5 / 6.1 | 0 | 0 | 725; 741 |

**A wrong answer first.** An earlier run, on a quiet machine, showed no stale packet after one wait (35 ms to confirm;
purge 33 ms), and that looked like the best cure because it keeps the cache full. But each flip had found the
revalidator idle. The wait returns when the *current* pass ends, and that pass may have begun before the bundle. Once
every other flip came 10 ms after another bundle, as it does under load, stale packets appeared. Two waits are right,
but the second often sleeps until the next periodic pass, half a second later.

**The price of having no cache** doesn't show there, because dummy ports carry about 14,000 packets/s whatever the cure.
`scripts/measure-cache-throughput` copies the 6,010 flows that an agent wrote for a leaf to a bridge of the user-space
datapath with veth ports, and floods it with the workload's 125 probes for that leaf. Five rounds of 3 s, in turn, at a load
average of 41 on 32 cores:

| | packets/s: median (range) | µs of CPU a packet |
|---|---|---|
| cache on | 439,000 (360,000 to 459,000) | 2.3 |
| **cache on, purged 20 times a second** | 316,000 (283,000 to 387,000) | 3.3 |
| `flow-limit=0` | 74,000 (62,000 to 81,000) | 13.5 |

So no cache costs 83% of the throughput, and 20 bundles a second on one switch cost 28%. That is with few distinct flows: each
purge makes every active flow miss once, so traffic with thousands would lose more. The kernel's datapath was not available.

## The choice

Purge after every bundle, and after becoming master, in case the old agent died between the two. The cache stays on, and
refilling it made the next 10,000 packets 13 to 21% slower. Writes that wait together share a bundle, and so a purge.

The first version skipped the purge when the database said `flow-limit=0`. That made a promise depend on a setting that
can change while the agent runs, so now it always purges.

`OpenVswitchTest` holds a prepare, a flip and a collection to this with 10,000 flows. Both of its tests of the cache fail when the purge is taken out.

## A purge can miss a flow

Much later one of those tests failed once, at a load average of 41: a frame had the old stamp after its flip was confirmed. It
showed again with none of our code, as flows left in the cache after `revalidator/purge`. As far as we can tell, Open vSwitch 3.1
skips a flow that a revalidator thread has locked. We cached 3,000 flows, committed two bundles within 5 ms, applied a cure and
dumped the cache, on three cores that builds were using too.

| cure | flips that left a stale flow | ms to confirm, median |
|---|---|---|
| purge | 5 of 150, and in a second run 1 of 300 | 10.0, 11.1 |
| purge twice | 1 of 300 | 11.7 |
| `dpctl/del-flows`, purge | 0 of 150 | 10.8 |
| **purge, `dpctl/del-flows`, purge** | 0 of 300 | 11.4 |

The counts are small, so the choice rests also on the reason: `dpctl/del-flows` empties the datapath without asking the revalidators.
The first purge hands the packet counts to the tables. The last forgets flows that were cached in between, which would otherwise
not be cached again. The kernel's datapath was again not available.

The flush costs a bridge's neighbours little that the purge didn't. In `scripts/measure-cache-throughput`, five rounds on three cores at a load
average of 35, the datapath carried a median of 579,000 packets/s untouched, 444,000 (397,000 to 477,000) with 20 purges a second, and
430,000 (363,000 to 453,000) with 20 of the whole cure.

## A flip reaches flows a moment apart

**Found by** a tester. Between a flip and its purge, a cached flow still gets the old stamp, while one that isn't cached gets the new. One edge sent 2,000 flows in random order, through 30 commits of one rule, with no fault:

| | packets that met an older version than an earlier packet | in how many flips | at most so long after the first of the newer |
|---|---|---|---|
| `9aeba45` | 15 of 71,781 | 6 | 3 ms |
| `585b1711` | 20 of 75,006 | 7 | 5 ms |
| `585b1711` with `flow-limit=0` | 0 of 75,501 | 0 | |

No single flow went back. The one cure that we know is to have no cache.
It is K32. `OpenVswitchTest.aFlipReachesAllFlowsOfAnEdgeAtOnce` is expected to fail, and did in three runs of three. It may pass, since Open vSwitch's revalidator ends the window by itself.

**A later attempt** took the cache away only for the flip: set the flow limit to 0, purge, flip, and put the limit back. On a bare bridge of the user-space datapath with no agent, one entry stamped 2,000 flows
through ten flips in 6 s. It was one run each, on four busy cores:

| packets a second | out of order; lost, as now | with no cache during the flip |
|---|---|---|
| 20,000 | 1,105; 5 | 0; 70 |
| 100,000 | 6,617; 37,035 | 0; 58,132 |

So the cause is Open vSwitch's alone, and the cure trades the order for lost packets, of every tenant and bridge, at every commit. Giving the stamp a cached flow of its own would not do either, since
every cached flow is for one input port, and Open vSwitch changes them one by one.

**The agent now does that where it [empties the cache anyway](no-purge.md#where-the-purge-had-to-stay)**: on a user-space datapath before 3.1.3 that is its daemon's only one (`CacheEmptier`). It sets the adaptive limit, which the daemon raises again after each pass, and not the configured one, which a dead agent would leave at 0.
A real agent made 40 flips on 3.1.0, under 3,000 packets a second in 500 flows, while another tenant sent up to 30,000. For the last two rows the database said 3.1.3. It was one run each, on four cores at a load average of about 80:

| after a flip the agent | cache during it | packets that went back a version | the other tenant's that were lost | a commit's median, ms |
|---|---|---|---|---|
| purges | kept | 70 of 22,990 | 1,008 of 213,150 | 68 |
| **purges** | **empty** | 0 of 22,640 | 634 of 207,920 | 64 |
| **waits** | **kept** | 467 of 27,060 | 104 of 245,840 | 100 |
| waits | empty | 0 of 25,080 | 659 of 230,360 | 84 |

With the other tenant at 3,000 a second, the first two had 485 and 0 that went back, and lost nothing.
So where the cache is otherwise left alone, the cure drops other tenants' packets at each commit, against the fourth promise, and it is not used. On the kernel datapath a purge has also [aborted the daemon](no-purge.md).

**What is left** is those datapaths, a pass that ends in the moment before the flip, and a flip that has waited half a second for its turn. The test named above now runs where the agent waits.
`OpenVswitchCacheTest.whereTheCacheIsEmptiedAnywayCachedFlowsChangeWithTheStamp` has the fix, which costs a flip six calls to the daemon.

### Two flips at once

**Found by** a model reading that fix. A flip is answered before its limit is put back, and the limit is the whole daemon's. So the end of one flip could give the cache back in the middle of the next, by the same agent or another bridge's.
`CacheEmptierTest` holds two flips in that order on a real daemon, and the second ran with a limit of 7,000 in place of 0.

Flips now take turns, by a lock in Open vSwitch's database (`DatabaseLock`), which reaches other processes and ends with its holder. A lock on a file would need a folder that all agents may write to, and their unit gives them none.
It costs each such flip a call to the database. While that or the lock's holder is paused, each flip waits half a second, and then goes on as before.
