# Where the time went at full size on 0.8.0

The question for a machine of its own was why `cloud` collapses during the agents' upgrade, and what stalls `release`. A crowded machine can't say, and earlier runs kept no profile.

```sh
./hitless lab generate release --scale 1 --seed 80101 --out w     # and cloud, with seed 80201
scripts/record-run w run && scripts/explain-run run
```

Each column is **one run**, on a virtual machine of 32 AMD EPYC cores and 64 GiB that ran nothing else. Its host took away 1 to 4 cores on average, and up to 16 in a second.
*Before* is `1c535f9c`, with a sampling profiler attached to the controllers, the lab and a tenth of the other processes. The runs *after* were on other machines and had no profiler, so the columns are no alternating comparison.
`release` after is `37acbef8`, whose host was also quieter. `cloud` after is `283032d9`, which [frees attachments promptly](../decisions/vacant-attachments.md), with witnessed marks written in place and a version of [the slower surveys](../decisions/surveys-after-a-handover.md).
*Ready* is the time for which a thread could have run and had no core, by the kernel's own count. Times are in ms unless they say otherwise, and a series is "half / 90% / last", or "p50 / p90 / p99 / slowest" for commits.

| | `release`, before | `release`, after | `cloud`, before | `cloud`, after |
|---|---|---|---|---|
| Promises | Kept | Kept | **Broken**: 16,001 probes dropped, 126 out of order, 447 commits wrongly refused; the lab itself then stalled | **Broken**: 11,107 probes dropped, 46 commits wrongly refused; the lab itself stalled from 266 s |
| **1. The time, beside the limit** | | | | |
| Commits that need no faulty switch | 47 / 151 / **529** / 2,215 | 37 / 101 / **287** / 851 | 5,613 / 136,555 / **257,414** / never | 346 / 35,905 / **83,568** / never. In the first 200 s, 160 / 743 / 6,399 / 9,838, where they had taken 2,705 / 16,984 / 256,380 |
| The limit of that p99. It is the lab's floor in the same run: two empty appends, and two empty rounds to as many switches | **90**, the floor of `wide`, which is 3% of the commits | **129** | **17**, the floor's p99 for `machine`; about 270 for the 3% that wait for an election | **24** |
| `small`, beside its floor; `wide`, beside its floor | 45 and 16; 226 and 90 | 35 and 18; 189 and 129 | 4,961 and 11; 20,701 and 70 | 293 and 12; 1,071 and 77 |
| Loading, beside the deciding thread's own CPU time, and beside all CPU time over 32 cores | 227 s; 123 s; 162 s | 226 s; 118 s; 153 s | 228 s; 114 s; 151 s | 196 s; 104 s; 131 s |
| The controllers' upgrade, beside three starts of 6 s with no rehearsal | 69 s; 18 s | 66 s; 18 s | 119 s; 18 s | 102 s; 18 s |
| The agents' upgrade, beside 50 turns of the typical takeover on this machine | 144 s; 80 s | 131 s; 80 s | 278 s; 80 s | 247 s; 80 s |
| **2. Half, 90% and the last** | | | | |
| Tenants loaded, in s | 125 / 207 / 227 | 113 / 201 / 226 | 130 / 208 / 228 | 104 / 180 / 196 |
| Agents replaced, in s | 68 / 131 / 144 | 62 / 118 / 131 | 114 / 246 / 278 | 94 / 220 / 247 |
| Controllers back at their share, in s: the first, second and third | 22 / 46 / 69 | 22 / 43 / 66 | 39 / 81 / 119 | 35 / 69 / 101 |
| Commits during the controllers' upgrade | 51 / 146 / 592 / 954 | 40 / 85 / 239 / 450 | 2,291 / 7,484 / 19,544 / never | 132 / 610 / 1,549 / 2,265 |
| During the agents' upgrade | 49 / 166 / 613 / 2,215 | 39 / 109 / 310 / 851 | 16,933 / 145,252 / never | 2,114 / 52,358 / 89,499 / never |
| From the leader's kill until it is back | 72 / 287 / 1,843 / 2,215 | 60 / 211 / 624 / 851 | 75,997 / 158,550 / never | 9,445 / 72,290 / 104,297 / never |
| In its pause | 52 / 443 / 631 / 821 | 36 / 209 / 440 / 501 | 68,247 / 137,699 / never | 49,505 / 74,336 / 85,388 / never |
| A commit's phases: in the client, with its repeats | 0 / 3 / 23 / 320 | 0 / 2 / 14 / 208 | 16 / 128,851 / 246,341 / 261,513 | 2 / 30,071 / 78,253 / 119,473 |
| Receiving | 3 / 12 / 57 / 608 | 2 / 8 / 33 / 97 | 256 / 799 / 1,568 / 4,263 | 34 / 454 / 1,459 / 3,872 |
| Queued | 0 / 0 / 17 / 390 | 0 / 0 / 13 / 70 | 491 / 3,218 / 5,327 / 7,289 | 0 / 3,298 / 5,349 / 7,370 |
| Beginning | 9 / 26 / 125 / 798 | 7 / 18 / 61 / 754 | 303 / 814 / 1,603 / 3,154 | 49 / 387 / 1,177 / 3,615 |
| Preparing | 6 / 24 / 124 / 668 | 5 / 16 / 92 / 314 | 369 / 1,003 / 2,135 / 5,182 | 50 / 501 / 1,620 / 4,887 |
| Committing | 7 / 23 / 90 / 388 | 6 / 15 / 51 / 120 | 286 / 818 / 1,582 / 4,713 | 42 / 335 / 1,377 / 3,602 |
| Flipping | 13 / 43 / 171 / 586 | 10 / 28 / 87 / 318 | 682 / 1,832 / 3,135 / 8,777 | 83 / 921 / 2,420 / 13,263 |
| **3. What the machine did while commits were sent** | | | | |
| Cores that computed; were in the kernel, chiefly sending and receiving; were idle; were taken by the host | 15.3; 3.8; 10.2; 2.7 | 15.4; 3.4; 11.8; 1.4 | 20.8; 4.7; 4.8; 1.7 | 18.4; 4.1; 6.6; 2.9 |
| Cores of controllers; agents; switches; the lab | 4.8; 7.2; 5.6; 1.8 | 4.8; 7.0; 5.4; 1.9 | 7.0; 9.5; 6.5; 2.6 | 6.7; 8.7; 5.5; 2.1 |
| The agents' cores before their upgrade, and after it | 3.4, and 8.5 | 3.1, and 8.4 | 6.5, and 12.6 | 6.0, and 11.6 |
| The share of the time that the disk was busy | 22% | 19% | 39% | 32% |
| Threads that were ready and had no core | 26 | 21 | 79 | 65 |
| A deciding thread ran; was ready; waited for a message | 15%; 18%; 67% | 15%; 14%; 71% | 40%; **55%**; 5% | 38%; **51%**; 11% |
| The same while loading, when 21 to 23 cores were busy | 54%; 43%; 3% | 52%; 40%; 8% | 50%; 43%; 7% | 53%; 39%; 8% |
| **4. Why the last were last** | | | | |
| Commits | **A fault.** 89 of the slowest 110 began within 3 s of a controller's stop, kill or pause. The election took about 270 ms, and the rest was a burst of surveys, epoch syncs and compiling, in which the deciding threads ran 13 to 30% of the time and were ready for 55 to 77%. 13 met the host taking 9 cores | **More work, and a fault.** Of the slowest 110, 49 are wide, and nearly all of those came after the agents began to be replaced. 46 began within 3 s of the first stop, the kill or the pause | **Waiting for others.** The machine was full from the 20th second. Commits were turned away as too late and sent again, up to 450 times a second, and one tenant's 1,000 machines took 260 s | **A fault on a full machine, and then a slower machine.** The kill and the callers' backlog came when 25 cores were busy, and two controllers never worked it off. From 250 s the host took 6 to 13 cores |
| Tenants and agents | No tail: both go at a steady pace. The slowest turn of agents, 7 s, met the leader's kill | No tail | The agents' turns grew from 3 s to 25 s as the machine filled | The turns slowed down after the kill |

## What it shows

- **The machine is busy, so each commit needs less work.** At 20 commits a second and with no fault, 14 cores are busy. Most of that is the probes, the signs of life on 7,200 streams, and 34,000 questions a second over the links.
- **`cloud` was tipped over by drains.** A commit that waited for one attachment had every tenant of that switch drained, wide ones too. That was 10,000 to 15,000 frames and 5,000 to 8,000 reports a second, beside 5,000 writes.
- **Replaced agents cost twice as much.** The lab starts them 240 to a process, with the optimising compiler, and replaces them 48 to a process, without it, as real agents run. Their compiling is only 0.5 core, so [compiling sooner](../decisions/a-new-agents-first-writes.md) is not the cause.
- **"Eleven attempts for each commit" was misread.** That count includes 180,000 loaded tenants, and the lab's questions about collection, at 500 to 1,300 a second.
- **Threads wait for a core while cores are idle.** This kernel keeps threads on few virtual cores, and waking another is slow, so a burst costs far more than its work.

## What the changes gained

| change | gain by itself |
|---|---|
| A commit that waits for an attachment has only its holder drained, and small tenants free theirs unasked | Frames fell from 10,000 to 15,000 a second to about 3,100, and commits held back from 11 a second to 1. This is most of the gain in `cloud`'s first 200 s |
| An agent writes its witnessed mark in place. Beside a silent edge, each controller tells every agent of a new one every 5 s, and each was a new file | The agents' disk threads took 0.12 core, against 0.39 to 0.60. The disk was hardly less busy |
| Slower surveys after a handover | [See there](../decisions/surveys-after-a-handover.md#what-it-gains) |

## What stands in the way

1. **`cloud` doesn't fit this machine once the agents are replaced.** It then takes 25 cores with no fault, of which the controllers have 6, and a deciding thread gets 40% of a core and is ready for the rest. So two controllers have nothing to spare for the backlog.
   Before the agents' upgrade, and with 35% of the tenants, three controllers cleared the same backlog in 3.5 s, at up to 1,200 commits a second. Even that is over the goal, since the backlog is 3% of the commits.
2. **Signs of life are half of a replaced agent's work** in `release`, or about 4 cores, and take another core in the controllers. They are 14,400 messages a second through gRPC and TLS, and the profile has no peak.
   Fewer of them would slow the noticing of a dead agent, a partial cut and a revocation. Hubs need two streams for each agent instead of three, and were not tried here.
3. **Far past the capacity, overload still feeds itself.** New calls share the deciding thread's one inbox with the records and reports of the work under way, and are turned away only after they have been taken in, or once the inbox is 2 s long.
   From 270 to 300 s, 42 commits a second succeeded while 561 were turned away. After the kill, the new map of shards waited 0.8 s behind the backlog. A separate queue for new calls, shared out by token, is the next thing to build.
4. **That also lets one token's load reach another's.** On three starved cores, at 400 commits a second, another token's commits had a median of 26 s. Their last attempts had waited only 89 ms for a turn, and 600 to 840 ms in each later phase.
   Waves took so long that they were turned away 610 times as too late. On 32 quiet cores fair turns do work. One token sent 4,000 commits a second for 15 s to 120 switches, about twice what was done. Another token's 60 commits took 441 ms at the median, 1,455 at the 90th percentile and 2,972 at most, against 34 before, and none was turned away.
   That misses the must of 1 s. They waited 18 ms for a turn, and about 80 ms in the inbox at each of five steps. The 2,000 watchers and the huge tenant were not run again.
5. **A deciding thread's profile is flat.** Applying records is 40% of it, and reading the store 11%. The largest single waste is 3%, for judging every agent's claim again after each administrative record.
6. **Loading is bound by the deciding threads,** which run or are ready for over 90% of the time. Each takes 0.6 to 0.7 ms for a tenant, so 80 s needs fewer records for each tenant. Loading and memory were not worked on.
7. **`release`'s p99 is now the slower wide commits, and the first second after a fault.** The slowest wide ones came with replaced agents, whose empty rounds alone make a floor of 90 to 129 ms.
   That floor is the lab's and not the hardware's, since it includes the agents' slow code and their wait for a core. So the must of 75 ms is below what two empty rounds to 500 of these agents take.

## A higher priority for the controllers, which is not in the product

In a run of `cloud` with 35% of the tenants and no fault of controllers or agents, the scheduling of the controllers' threads changed every 10 s. These are the medians of small commits in each spell:

| | p50 in ms | a deciding thread was ready |
|---|---|---|
| As shipped | 91, 172, 156, 264, 77, 106, 116 | 23 to 47% |
| All but the background threads at nice -10 | 64, 120, 62 | 27 to 46% |
| Only the deciding thread and the log's at nice -10 | 102, 94, 73 | 25 to 36% |
| Short time slices, which need no privilege | 176, and one spell that met the 1,000 machines | 50% |

It gains about a third here, and would gain nothing on a machine that a controller has to itself.
