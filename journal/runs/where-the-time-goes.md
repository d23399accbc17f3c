# Where the time goes at full size

The question for a machine of its own was why `cloud` collapses during the agents' upgrade, and what stalls `release`. A crowded machine can't say, and earlier runs kept no profile.

```sh
./hitless lab generate release --scale 1 --seed 80101 --out w     # and cloud, with seed 80201
scripts/record-run w run && scripts/explain-run run
```

Each column is **one run** of `1c535f9c`, on a virtual machine of 32 AMD EPYC cores and 64 GiB that ran nothing else. Its host took away 1 to 4 cores on average, and up to 10 in a second.
A sampling profiler was attached to the controllers, the lab and a tenth of the other processes, and its cost is in the figures.
*Ready* is the time for which a thread could have run and had no core, by the kernel's own count. Times are in ms unless they say otherwise, and a series is "half / 90% / last", or "p50 / p90 / p99 / slowest" for commits.

| | `release` | `cloud` |
|---|---|---|
| Promises | Kept | **Broken**: 16,001 probes dropped, 126 out of order, 447 commits wrongly refused; the lab itself then stalled |
| **1. The time, beside the limit** | | |
| Commits that need no faulty switch | 47 / 151 / **529** / 2,215 | 5,613 / 136,555 / **257,414** / never |
| The limit of that p99. It is the lab's floor in the same run: two empty appends, and two empty rounds to as many switches | **90**, the floor of `wide`, which is 3% of the commits | **17**, the floor's p99 for `machine`; about 270 for the 3% that wait for an election |
| `small`, beside its floor; `wide`, beside its floor | 45 and 16; 226 and 90 | 4,961 and 11; 20,701 and 70 |
| Loading, beside the deciding thread's own CPU time, and beside all CPU time over 32 cores | 227 s; 123 s; 162 s | 228 s; 114 s; 151 s |
| The controllers' upgrade, beside three starts of 6 s with no rehearsal | 69 s; 18 s | 119 s; 18 s |
| The agents' upgrade, beside 50 turns of the typical takeover on this machine | 144 s; 80 s | 278 s; 80 s |
| **2. Half, 90% and the last** | | |
| Tenants loaded, in s | 125 / 207 / 227 | 130 / 208 / 228 |
| Agents replaced, in s | 68 / 131 / 144 | 114 / 246 / 278 |
| Controllers back at their share, in s: the first, second and third | 22 / 46 / 69 | 39 / 81 / 119 |
| Commits during the controllers' upgrade | 51 / 146 / 592 / 954 | 2,291 / 7,484 / 19,544 / never |
| During the agents' upgrade | 49 / 166 / 613 / 2,215 | 16,933 / 145,252 / never |
| From the leader's kill until it is back | 72 / 287 / 1,843 / 2,215 | 75,997 / 158,550 / never |
| In its pause | 52 / 443 / 631 / 821 | 68,247 / 137,699 / never |
| A commit's phases: in the client, with its repeats | 0 / 3 / 23 / 320 | 16 / 128,851 / 246,341 / 261,513 |
| Receiving | 3 / 12 / 57 / 608 | 256 / 799 / 1,568 / 4,263 |
| Queued | 0 / 0 / 17 / 390 | 491 / 3,218 / 5,327 / 7,289 |
| Beginning | 9 / 26 / 125 / 798 | 303 / 814 / 1,603 / 3,154 |
| Preparing | 6 / 24 / 124 / 668 | 369 / 1,003 / 2,135 / 5,182 |
| Committing | 7 / 23 / 90 / 388 | 286 / 818 / 1,582 / 4,713 |
| Flipping | 13 / 43 / 171 / 586 | 682 / 1,832 / 3,135 / 8,777 |
| **3. What the machine did while commits were sent** | | |
| Cores that computed; were in the kernel, chiefly sending and receiving; were idle; were taken by the host | 15.3; 3.8; 10.2; 2.7 | 20.8; 4.7; 4.8; 1.7 |
| Cores of controllers; agents; switches; the lab | 4.8; 7.2; 5.6; 1.8 | 7.0; 9.5; 6.5; 2.6 |
| The agents' cores before their upgrade, and after it | 3.4, and 8.5 | 6.5, and 12.6 |
| The share of the time that the disk was busy | 22% | 39% |
| Threads that were ready and had no core | 26 | 79 |
| A deciding thread ran; was ready; waited for a message | 15%; 18%; 67% | 40%; **55%**; 5% |
| The same while loading, when the cores were 18.4 + 4.4 and 16.7 + 4.5 | 54%; 43%; 3% | 50%; 43%; 7% |
| **4. Why the last were last** | | |
| Commits | **A fault.** 89 of the slowest 110 began within 3 s of a controller's stop, kill or pause. The election took about 270 ms, and the rest was a burst of surveys, epoch syncs and compiling, in which the deciding threads ran 13 to 30% of the time and were ready for 55 to 77%. 13 met the host taking 9 cores | **Waiting for others.** The machine was full from the 20th second. Commits were turned away as too late and sent again, up to 450 times a second, and one tenant's 1,000 machines took 260 s |
| Tenants and agents | No tail: both go at a steady pace. The slowest turn of agents, 7 s, met the leader's kill | The agents' turns grew from 3 s to 25 s as the machine filled |

## What it shows

- **The machine is busy, so each commit needs less work.** At 20 commits a second and with no fault, 14 cores are busy. Most of that is the probes, the signs of life on 7,200 streams, and 34,000 questions a second over the links.
- **`cloud` was tipped over by drains.** A commit that waited for one attachment had every tenant of that switch drained, wide ones too. That was 10,000 to 15,000 frames and 5,000 to 8,000 reports a second, beside 5,000 writes.
- **Replaced agents cost twice as much.** The lab starts them 240 to a process, with the optimising compiler, and replaces them 48 to a process, without it, as real agents run. Their compiling is only 0.5 core, so [compiling sooner](../decisions/a-new-agents-first-writes.md) is not the cause.
- **"Eleven attempts for each commit" was misread.** That count includes 180,000 loaded tenants, and the lab's questions about collection, at 500 to 1,300 a second.
- **Threads wait for a core while cores are idle.** This kernel keeps threads on few virtual cores, and waking another is slow, so a burst costs far more than its work.

## A higher priority for the controllers, which is not in the product

In a run of `cloud` with 35% of the tenants and no fault of controllers or agents, the scheduling of the controllers' threads changed every 10 s. These are the medians of small commits in each spell:

| | p50 in ms | a deciding thread was ready |
|---|---|---|
| As shipped | 91, 172, 156, 264, 77, 106, 116 | 23 to 47% |
| All but the background threads at nice -10 | 64, 120, 62 | 27 to 46% |
| Only the deciding thread and the log's at nice -10 | 102, 94, 73 | 25 to 36% |
| Short time slices, which need no privilege | 176, and one spell that met the 1,000 machines | 50% |

It gains about a third here, and would gain nothing on a machine that a controller has to itself.
