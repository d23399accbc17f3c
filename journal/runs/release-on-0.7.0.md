# `release` at full size: 0.7.0 beside the first version

`2cafa933` has the product of 0.7.0. It ran alternately with `e92d93a`, each under its own lab, on 32 AMD EPYC cores that ran nothing else. Every run kept every promise.

```sh
./hitless lab generate release --scale 1 --seconds 200 --seed 80101 --out w   # and 80102, 80103
./hitless lab run --workload w --report report.json
```

| | `e92d93a` | 0.7.0 |
|---|---|---|
| **p99, in ms** | **215, 326, 193** | **642, 641, 431** |
| p50 | 32, 35, 30 | 39, 37, 38 |
| `wide`: p50 | 145, 173, 137 | 202, 220, 202 |
| The slowest in the controllers' upgrade | 254, 376, 373 | 810, 1,173, 801 |
| After the leader's kill | 856, 1,306, 384 | 1,932, 1,661, 1,107 |
| In its pause | 688, 879, 461 | 856, 878, 703 |
| The agents' upgrade took, in s | 277, 283, 262 | 141, 143, 142 |
| Loading, in s | 152, 129, 129 | 194, 219, 183 |
| The run's CPU, in s | 12,659, 12,020, 11,727 | 13,054, 13,151, 12,423 |

**At full size 0.7.0 is about three times slower than the first version,** where 0.6.0 was 1.24 times slower at a quarter of the size. We don't know how much of that is the size, and how much came with 0.7.0.
About 21 cores were busy on average. The run is a third shorter than the workload's own, so its faults weigh more.

Most of the 55 slowest commits were small ones, in four clumps: about 12 and 24 s after the controllers' upgrade began, at the kill, and at the pause. So the tail is made by stalls, and only then by wide commits.

A typical wide commit of 0.7.0 spent 3 ms in the client, 13 on the network, 15 being received, 14 queued, 23 beginning, 82 preparing, 13 committing and 46 flipping.
