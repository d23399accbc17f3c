# The speed of 0.11.0 at full size

Four crowded cores can't hold 40 million rules, so these were the questions for other machines.

1. On one machine of 32 cores: where does the time of `cloud` go in 0.10.0, by a profile of each process, and what do the changes of 0.11.0 gain against 0.9.0?
2. On separate machines: what bounds the rate of small commits, and the refill after a site's loss of power, before and after those changes?

## Against the targets

| | must | aim | measured | |
|---|---|---|---|---|
| Promises broken, and wrong refusals | 0 | 0 | 0 in the last three days of `cloud`, and in three of `release`. Two earlier builds failed, as below | Met by the late builds |
| `cloud`'s p99, over 0.9.0's | 0.4 | 1.1 s | 0.28, 0.36 and 0.37, at 1.6 to 1.8 s | Met. The aim is missed |
| Its p99 in the controllers' upgrade, likewise | 0.6 | 170 ms | 0.38, **0.99** and 0.43 | **Missed in one pair of three** |
| A controller's memory | No worse | 2.5 GiB | 2.9, 3.6 and 3.0 GiB, against 3.8 and more | Met. The aim is missed |
| A refill of every switch | 110 s | 60 s | Under 60 s, in one run of `245860af2` | Met |
| Commits meanwhile | They flow | p99 of 1 s | None in the first 25 s, in which the controllers started. Then up to 2.7 s for 5 s, and 0.6 s after that | Met |
| Small commits a second | | 2,500 | 2,805, in that run | Met |
| `release`'s p99, over 0.9.0's | No worse | 170 ms | 0.87, 0.90 and 0.94 at a quarter of the size | **Not run at full size** |
| `cloud` on separate machines, and its median over the floor | | 1.1 s; 2 | | Not run |

No run is of the final commit. After `9edd8a2c5` the product got only [a fix for a circle of waits](../bugs/lateness-became-a-refusal.md), and the second half of [one for a cleared slice](../bugs/late-removal-cleared-a-working-slice.md).

## `cloud` on one machine

```sh
./hitless lab generate cloud --scale 1 --seed SEED --out w      # by 0.9.0
scripts/record-run w run && scripts/explain-run run
```

The first two rows had machines of their own, and the rest ran in this order on a third. Each had 32 AMD EPYC cores and 64 GiB. The first three had a sampling profiler attached for a minute in all, and we tuned on their seed.
Times are in ms, of the commits that need no faulty switch.

| build | seed | p50 / p99 / slowest | p99 in the upgrade, and its length | the backlog's p50 | memory, MiB | loading | verdict |
|---|---|---|---|---|---|---|---|
| 0.10.0, on a host that was half as slow again | 110101 | 660 / 19,714 / never | 2,544; 154 s | 6,505 | 4,185 | 274 s | **Failed:** 53 wrong refusals (FS3), and 10 probes dropped at a late refill |
| `72db84d2f` | 110101 | 169 / 4,385 / 12,731 | 1,013; 118 s | 3,013 | 4,544 | 175 s | **Failed:** 7 probes dropped and 27 out of order, all at one leaf whose refill was late at a cold owner |
| `c40af60bf` | 110101 | 90 / 2,247 / 3,469 | 1,269; 126 s | 2,101 | 3,681 | 170 s | **Failed:** [9 wrong refusals](../bugs/last-answer-ended-an-isolation.md) |
| 0.9.0 | 110101 | 109 / 4,824 / 7,276 | 890; 81 s | 3,479 | 4,536 | 139 s | Passed |
| `64e7bfada` | 110102 | 49 / 1,783 / 2,419 | 469; 90 s | 1,717 | 2,976 | 119 s | Passed |
| 0.9.0 | 110102 | 124 / 6,365 / 8,675 | 1,224; 106 s | 4,218 | 3,873 | 151 s | Passed |
| `9edd8a2c5` | 110103 | 52 / 1,651 / 2,284 | 752; 106 s | 1,477 | 3,665 | 135 s | Passed. The host took 0.4 cores in the upgrade, and 5 in its worst second |
| 0.9.0 | 110103 | 69 / 4,562 / 6,281 | 762; 92 s | 3,056 | 4,144 | 142 s | Passed |
| `9edd8a2c5` | 110104 | 37 / 1,618 / 2,218 | 375; 91 s | 1,506 | 3,030 | 114 s | Passed |
| 0.9.0 | 110104 | 63 / 4,337 / 5,999 | 881; 83 s | 2,984 | 3,970 | 128 s | Passed |

### Where the time goes

A series is "p50 / p90 / p99 / slowest". *Ready* is the time for which a thread could have run and had no core.

| | 0.10.0, before the changes | 0.9.0, seed 110103 | `9edd8a2c5`, seed 110103 |
|---|---|---|---|
| All | 660 / 7,504 / 19,714 / never | 69 / 979 / 4,562 / 6,281 | 52 / 327 / 1,651 / 2,284 |
| The limit of that p99: an election of 270, and two thirds of the backlog at 5,000 a second | 550 | 550 | 550 |
| The lab's floor for `machine` and for `wide`, at the median | 14; 136 | 8; 64 | 8; 41 |
| In the controllers' upgrade | 246 / 1,075 / 2,544 / 4,468 | 29 / 144 / 762 / 1,323 | 42 / 265 / 752 / 1,151 |
| From the leader's kill until it is back | 6,369 / 14,886 / 29,486 / never | 734 / 2,346 / 4,721 / 5,833 | 92 / 621 / 1,202 / 1,749 |
| In its pause | 4,765 / 8,621 / 13,554 / never | 119 / 406 / 992 / 1,219 | 38 / 222 / 526 / 689 |
| The backlog | 6,505 / 13,925 / 23,755 / 26,262 | 3,056 / 5,213 / 6,267 / 6,281 | 1,477 / 1,910 / 2,081 / 2,284 |
| Cores that computed; were in the kernel; were idle | 21.3; 4.5; 5.8 | 20.7; 4.4; 6.9 | 17.8; 4.2; 9.7 |
| Cores of controllers; agents; switches; the lab | 7.1; 9.5; 6.4; 2.6 | 6.8; 10.2; 5.7; 2.3 | 7.1; 6.9; 5.7; 2.3 |
| The disk was busy | 31% | 27% | 32% |
| A deciding thread ran; was ready | 39%; 47% | 39%; 34% | 39%; 29% |
| The slowest 1% spent, on average: in the client; receiving; queued or behind their tenant's earlier commits | 18,082; 2,472; 142 | 406; 259; 3,110 | 311; 78; 490 |
| Beginning; preparing; committing; flipping | 141; 235; 151; 447 | 164; 172; 147; 330 | 141; 123; 76; 192 |

The last are still the backlog. They no longer wait for a window, and their time is spread over every phase on a machine that is full for those two seconds.

## On separate machines

Fourteen virtual machines had eight cores each: three for controllers, ten for switches at 48 to a process, and one for the driver. Each column is one run of `ramp` with seed 110102 and `--give-up-at 10000`, on different machines.
Then all controllers and switches lost their power and were started again, beside 50 commits a second.

| | 0.10.0 | `245860af2` |
|---|---|---|
| Done of 1,500, 2,000, 3,000 and 5,000 a second | 1,592; 1,734; 1,470; not reached | 1,492; 1,853; 2,805; 2,499 |
| p50 / p99 at 1,500 and at 2,000 a second | 307 / 1,228; 371 / 22,525 | 101 / 338; 172 / 2,890 |
| Verdict | **Failed:** the lab couldn't connect to one switch within 2 s | Passed |
| Cores that the host took from one controller's machine | Up to 4.2 | None in the refill |
| The refill | About 190 s, by when a new caller had read its tenants. 60% of a deciding thread read tenants from a cold disk | Under 60 s. All switches were heard by 19 s |
| Acknowledged commits that were missing afterwards | 0 of 1,629 | 0 of 3,081 |

The first start after 0.10.0's loss of power failed by our own mistake, since the lab's files had never been synced. Its refill is from the second start.

## `release`, and a flood

[The manual](../../docs/results.md#the-release-day) has the three pairs, which were of `2969cb7d8` and 0.9.0. The p99 in the agents' upgrade was worse in all three, and the controllers' upgrade took 3 to 7 s longer. A controller had 2.0 GiB, against 2.6 to 3.2.

In one run each of `scripts/measure-overload run 400:4 8000:8 200:2`, about 7,000 commits a second came into force, against 4,500. **Another token's p99 beside the flood rose from 358 to 706 ms,** which is the cost of the wider window. The limit is 1 s.

## What each change gains

[The backlog](../decisions/letting-a-backlog-out.md), [reading ahead](../decisions/reading-ahead.md), [appends](../decisions/appends-under-load.md), [memory](../decisions/a-controllers-memory.md), [the agent's client](../decisions/a-thin-grpc-client.md), [wake-ups](../decisions/fewer-wake-ups.md), [writes that wait](../decisions/writes-that-wait.md),
[refills](../decisions/refill-in-a-window.md), [inherited tenants](../decisions/inherited-tenants.md), [shares](../decisions/shares-follow-the-pace.md) and [the table of links](../decisions/one-table-of-links.md) have an entry each. [Thread priorities](../decisions/thread-priorities.md) would only have flattered the lab, and were left out.
Shared wake-ups are about half of what the agents save, and help only a process with many switches. The days above include that gain, and none ran without it.

## What stands in the way

1. **The upgrade's tail is a few seconds** in which leaves return while two controllers own all shards and the third compiles. An owner then writes 1,800 slices in a second, with three reads of the store for each on its deciding thread. Workers could make those reads while the links open.
2. **The backlog is 19,000 writes to 2,400 switches,** so few share a message. The dead leader's third ends last, since the new map applies about 400 ms after the election.
3. **A deciding thread runs for 39% of the time at 200 commits a second,** as it did in 0.9.0, and its profile is flat. Wide commits make most of its writes and sums.
4. **RocksDB rewrites most of the store every 100 s,** on all controllers at once. Tiered compaction was not tried.
5. **An edit of a tenant of 10,000 machines costs every deciding thread 60 ms,** since a slice is stored and hashed whole.
