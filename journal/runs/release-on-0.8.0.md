# `release` at a quarter of the size: 0.8.0 beside the first version

`37acbef8` has the product of 0.8.0. It ran alternately with `e92d93a`, each under its own lab, on 32 AMD EPYC cores that ran nothing else. Every run kept every promise, at 21,000 probes a second, and none refused any of its 4,000 commits.

```sh
./hitless lab generate release --scale 0.25 --seconds 200 --seed 91101 --out w   # and 91102, 91103
./hitless lab run --workload w --report report.json
```

| | `e92d93a` | 0.8.0 |
|---|---|---|
| **p99, in ms** | **173, 169, 158** | **132, 127, 127** |
| p50 | 30, 28, 25 | 26, 24, 24 |
| `small`: p99 | 115, 113, 103 | 94, 89, 87 |
| `wide`: p50 | 138, 132, 125 | 103, 100, 96 |
| `wide`: p99 | 245, 312, 275 | 258, 275, 268 |
| The slowest in the controllers' upgrade | 228, 293, 183 | 192, 209, 160 |
| After the leader's kill | 424, 768, 452 | 371, 365, 337 |
| In its pause | 659, 450, 424 | 355, 397, 192 |
| The controllers' upgrade took, in s | 47, 44, 46 | 62, 62, 61 |
| The agents' upgrade took, in s | 239, 220, 201 | 74, 70, 70 |
| Loading, in s | 45, 40, 35 | 51, 48, 50 |
| A controller's memory, in MiB | 2,834, 2,931, 2,857 | 2,772, 2,759, 2,769 |
| The run waited for its host, in processor-seconds | 64, 25, 4 | 36, 9, 32 |

**The p99 is 0.75 of the first version's, and the must is 0.5.** 0.6.0 had 1.24 at this size. Loading is a quarter slower, and the controllers' upgrade a third longer.

The agents' upgrade of 0.8.0 was over at about the time of the kill, while the first version's lasted through the kill and the pause. That favours 0.8.0, at this size only.
The two were not compared at full size, where [0.7.0 was three times slower](release-on-0.7.0.md). [One full-size run of 0.8.0](where-the-time-went-on-0.8.0.md), on another host, had a p99 of 287 ms, which is within the first version's 193 to 326 ms of that comparison.

## What stands in the way

Of the 100 slowest commits, 62 to 66 were wide. Another 16 to 28 came at the leader's kill, at its pause or at its waking, and the slowest of those waited about 250 ms for an election.
So a p99 of 85 ms needs four in five wide commits to take less than that, and their median is 100.

A typical wide commit spent 7 ms in the client, 4 on the network, 5 being received, 7 queued, 12 beginning, 36 preparing, 6 committing and 24 flipping.
The two rounds to the switches are 60 of the 100 ms. They seem to be [limited by processor time](../decisions/short-time-slices.md) for each message, which the 500 agents and switches take from one machine here.
Preparing during the begin would save at most the begin's 12 ms. The owner's sums and cheaper old versions don't shorten a lone commit. None of the three is built.
