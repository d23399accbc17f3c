# Where the time goes at full size

The question for a machine of its own was whether `cloud` now works off its backlog, and what is slowest once it does. [The same table for 0.8.0](where-the-time-went-on-0.8.0.md) shows the collapse that came before.

```sh
./hitless lab generate cloud --scale 1 --seed 80201 --out w     # and release, with seed 80101
scripts/record-run w run && scripts/explain-run run
```

Each column is **one run**, on a virtual machine of 32 AMD EPYC cores and 64 GiB that ran nothing else. The hosts differed, so the columns are no alternating comparison. The first two runs of `cloud` had the seed that failed on 0.8.0, and we tuned on it. The third had a fresh one, 90201.
The first had [the lines for new calls](../decisions/new-calls-wait-apart.md) and G1, and a sampling profiler was attached. The second also had [the new owner's doubt](../bugs/overtaken-removals.md#the-fix), and links that open early for a blank switch. The third, and `release`, ran on `f6cf7cce7`.
*Ready* is the time for which a thread could have run and had no core, by the kernel's own count. Times are in ms unless they say otherwise, and a series is "half / 90% / last", or "p50 / p90 / p99 / slowest" for commits.

| | `release` | `cloud`, first | `cloud`, second | `cloud`, third |
|---|---|---|---|---|
| Promises | Kept | **Broken**: one commit was wrongly refused | Kept | Kept |
| **1. The time, beside the limit** |  |  |  |  |
| Commits that need no faulty switch | 29 / 80 / **218** / 1,264 | 338 / 2,309 / **4,588** / never | 172 / 1,454 / **5,282** / 10,403 | 293 / 1,977 / **6,188** / 13,332 |
| The limit of that p99, by the lab's floor in the same run: two empty appends, and two empty rounds to as many switches | **85**, the floor of `wide`, which is 3% of the commits | **17**, the floor's p99 for `machine`; about 270 for the backlog, which waits for an election | **15**, the floor's p99 for `machine`; about 270 for the backlog, which waits for an election | **32**, the floor's p99 for `machine`; about 270 for the backlog, which waits for an election |
| The median of `small` and of `wide`, each beside its floor | 28 and 17; 144 and 85 | 295 and 11; 945 and 74 | 152 and 11; 487 and 79 | 262 and 15; 256 and 100 |
| Loading, beside the deciding thread's own CPU time, and beside all CPU time over 32 cores | 183 s; 89 s; 134 s | 188 s; 89 s; 132 s | 154 s; 84 s; 121 s | 177 s; 90 s; 133 s |
| The controllers' upgrade, beside three starts of 6 s with no rehearsal | 65 s; 18 s | 97 s; 18 s | 118 s; 18 s | 120 s; 18 s |
| The agents' upgrade, beside 50 turns of the typical takeover | 123 s; 80 s | 215 s; 80 s | 195 s; 80 s | 209 s; 80 s |
| **2. Half, 90% and the last** |  |  |  |  |
| Tenants loaded, in s | 98 / 166 / 183 | 110 / 173 / 188 | 81 / 138 / 154 | 92 / 161 / 177 |
| Agents' successors started, in s, and the upgrade's end | 56 / 103 / 123 | 100 / 201 / 215 | 79 / 161 / 195 | 91 / 192 / 209 |
| Commits during the controllers' upgrade | 32 / 70 / 173 / 309 | 72 / 441 / 1,019 / 1,784 | 70 / 346 / 1,040 / 1,877 | 112 / 438 / 1,400 / 6,187 |
| During the agents' upgrade | 32 / 92 / 247 / 1,264 | 673 / 2,841 / 4,972 / never | 342 / 2,383 / 5,575 / 10,403 | 549 / 2,756 / 6,602 / 13,332 |
| From the leader's kill until it is back | 45 / 153 / 470 / 1,264 | 681 / 1,699 / 3,893 / 5,164 | 697 / 3,082 / 6,242 / 9,914 | 1,245 / 3,656 / 6,472 / 13,332 |
| In its pause | 47 / 141 / 352 / 462 | 2,627 / 3,625 / 4,047 / 10,066 | 1,024 / 3,027 / 3,952 / 4,578 | 1,039 / 2,742 / 3,483 / 4,400 |
| The backlog | - | 3,463 / 4,704 / 5,038 / 5,047 | 4,159 / 5,888 / 10,318 / 10,403 | 3,845 / 6,974 / 10,326 / 12,831 |
| The 1,000 machines | - | 1,939 / 4,397 / 4,972 / 5,466 | 418 / 727 / 910 / 974 | 770 / 1,450 / 1,661 / 1,700 |
| A commit's phases: in the client, with its repeats | 0 / 2 / 13 / 869 | 1 / 28 / 1,154 / 9,100 | 1 / 14 / 508 / 9,602 | 1 / 20 / 756 / 11,924 |
| Receiving, with the wait in its token's line | 2 / 6 / 23 / 122 | 25 / 302 / 2,016 / 3,041 | 13 / 205 / 1,789 / 3,101 | 23 / 321 / 1,490 / 3,213 |
| Queued | 0 / 0 / 10 / 86 | 0 / 0 / 2,769 / 3,954 | 0 / 0 / 2,945 / 5,356 | 0 / 1 / 3,019 / 4,594 |
| Beginning | 5 / 14 / 38 / 300 | 44 / 195 / 507 / 972 | 25 / 158 / 372 / 1,173 | 42 / 194 / 412 / 1,336 |
| Preparing | 4 / 13 / 74 / 180 | 43 / 229 / 559 / 1,362 | 24 / 171 / 404 / 1,467 | 41 / 229 / 510 / 1,624 |
| Committing | 4 / 11 / 34 / 301 | 39 / 176 / 482 / 972 | 22 / 137 / 312 / 1,006 | 37 / 175 / 453 / 1,336 |
| Flipping | 8 / 22 / 60 / 164 | 85 / 393 / 910 / 3,838 | 45 / 286 / 644 / 1,789 | 79 / 391 / 908 / 2,244 |
| **3. What the machine did while commits were sent** |  |  |  |  |
| Cores that computed; were in the kernel, chiefly sending and receiving; were idle; were taken by the host | 14.8; 3.3; 13.3; 0.6 | 20.6; 4.3; 6.5; 0.5 | 21.1; 4.2; 6.5; 0.1 | 21.4; 4.2; 6.1; 0.3 |
| Cores of controllers; agents; switches; the lab | 4.3; 6.9; 5.1; 1.9 | 6.9; 9.6; 6.1; 2.4 | 6.8; 10.3; 5.8; 2.2 | 6.8; 10.4; 6.0; 2.4 |
| The agents' cores from 30 to 100 s, and in the last 20 s | 3.5, and 8.6 | 5.6, and 14.7 | 5.9, and 16.6 | 6.1, and 16.0 |
| The share of the time that the disk was busy | 17% | 27% | 25% | 25% |
| Threads that were ready and had no core | 18 | 59 | 57 | 64 |
| A deciding thread ran; was ready; waited for a message | 14%; 11%; 75% | 38%; 45%; 17% | 37%; 44%; 19% | 37%; 49%; 14% |
| A controller's memory, in MiB; elections | 4,035; 4 | 4,927; 5 | 4,094; 4 | 3,847; 4 |

## Why the last were last

- **In `cloud`, a fault on a full machine.** In the second run, 519 of the slowest 533 commits were sent within 7 s of the leader's kill, and 361 were the backlog itself. On average they spent 2.4 s in their owner's queue, 1.4 s on a repeat, and 0.9 s being received. In the third it was 502 of 528, within 8 s.
- **In `release`, more work and faults.** Of the slowest 60 commits, 31 are wide, and nearly all of those came after the agents began to be replaced. The other 29 came in bursts: at the first stop, the kill and the pause, as the paused leader woke, and 11 s after the kill.
- **Tenants have no tail.** The turns of the agents' upgrade slow down as the machine fills.

## What stands in the way

1. **The backlog is 3% of `cloud`'s commits, so it sets the p99.** A p99 of 250 ms would need 1,500 commits to be done in a quarter of a second, by two controllers and across an election, which takes about 270 ms by itself.
   They did about 400 a second, while each deciding thread ran for 28% of the time and was ready for 43%. On 120 switches, with cores to spare, three controllers do [5,000 a second](../decisions/new-calls-wait-apart.md#what-they-gain).
2. **The lab's replaced agents fill the machine.** They take 15 to 17 cores at the end, against 6 before their upgrade. The lab starts them 240 to a process, with the optimising compiler, and replaces them 48 to a process, without it, as real agents run.
   Their profile is flat. Over a third is gRPC and TLS, for 5,500 writes, 1,500 reports of drains and the signs of life in each second.
3. **Signs of life and questions over links cost what they did.** [Each way to send fewer](../decisions/new-calls-wait-apart.md#not-built) would slow a detection that the manual promises.
4. **A deciding thread's profile is flat too.** Applying records is 44% of it, and advancing rollouts 24%. Reading tenants from the store, which is part of both, is over a tenth. No single waste is over 3%.
5. **Loading is bound by the deciding threads,** which run or are ready for nearly 90% of the time. So 80 s needs fewer records for each tenant.
6. **A controller's memory has grown with G1,** from 3.3 GiB to between 3.8 and 4.8, where the must is 2.5.
7. **`release`'s p99 is the slower wide commits, and the first second after a fault.** Two empty rounds to 500 of the lab's replaced agents take 85 ms, which is over the must of 75 by itself.
