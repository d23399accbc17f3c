# `release` at a quarter of the size: 0.9.0 beside the first version

`80fa7641b` has the product of 0.9.0 but for its last few fixes. It ran alternately with `e92d93a`, each under its own lab, on 32 AMD EPYC cores that ran nothing else. Every run kept every promise, at 21,000 probes a second, and none refused any of its 4,000 commits.
Both ran the same workloads, which `e92d93a` generated.

```sh
./hitless lab generate release --scale 0.25 --seconds 200 --seed 92201 --out w   # and 92202, 92203
./hitless lab run --workload w --report report.json
```

| | `e92d93a` | 0.9.0 |
|---|---|---|
| **p99, in ms** | **323, 163, 153** | **139, 120, 105** |
| p50 | 38, 26, 27 | 25, 23, 22 |
| `small`: p99 | 289, 101, 96 | 113, 78, 72 |
| `wide`: p50 | 180, 121, 122 | 102, 94, 84 |
| `wide`: p99 | 557, 275, 450 | 217, 286, 463 |
| The slowest in the controllers' upgrade | 389, 195, 413 | 225, 168, 165 |
| After the leader's kill | 943, 409, 589 | 308, 334, 225 |
| In its pause | 898, 687, 560 | 574, 438, 474 |
| The controllers' upgrade took, in s | 53, 44, 46 | 64, 63, 62 |
| The agents' upgrade took, in s | 242, 206, 205 | 65, 66, 62 |
| Loading, in s | 69, 35, 36 | 54, 40, 44 |
| A controller's memory, in MiB | 2,832, 2,846, 2,764 | 2,876, 2,628, 2,581 |
| The run waited for its host, in processor-seconds | 1,832, 6, 5 | 222, 6, 7 |

**By the medians the p99 is 0.74 of the first version's, and the must is 0.5.** The first pair met a busy host, above all the first version's run, and says little. The other two pairs give 0.74 and 0.69.
[0.8.0 had 0.75](release-on-0.8.0.md), on other seeds and another host, so **these runs show no gain over it.** [G1 gained a sixth](../decisions/g1-for-controllers.md#what-it-gains-on-a-release-day) on a shorter day with nearly empty tables and no pause.
With full tables, the slowest commit after the kill still waited 116 to 161 ms for an owner, against 60 there.

The agents' upgrade of 0.9.0 was over before the kill, while the first version's lasted through the kill and the pause. That favours 0.9.0, at this size only.
The third run of 0.9.0 had five elections where the others had three. We did not keep its logs, so we don't know whether the two were planned handovers or pauses of the collector.

## What stands in the way

Of the 100 slowest commits, 58 to 70 were wide. Another 15 to 22 came at the leader's kill or its pause, and the slowest of those waited about 250 ms for an election.
A p99 of 80 ms needs four in five wide commits to take less than that, and their median is 84 to 102.

A typical wide commit spent 6 ms in the client, 4 on the network, 4 being received, 6 queued, 10 beginning, 37 preparing, 6 committing and 21 flipping.
The two rounds are [the agents' processor time](the-upgrade-at-500-a-second.md#what-stands-in-the-way), most of which is not in this project's code.
Preparing during the begin would save at most 10 ms. It is not built, and nor are the owner's sums or cheaper old versions, which don't shorten a lone commit.
