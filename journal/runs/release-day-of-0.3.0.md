# The release day of 0.3.0, against 0.2.0

One run of each build, the old one first, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each generated its own workload, and ran under its own lab.
**The host was busy during the old build's run and quiet during the new one's**, which favours the new. `5b7f6206` had [the same workload](../decisions/a-controllers-return.md) earlier, on another such machine, with a p99 of 280 ms.

```sh
./hitless lab generate release --scale 1 --seconds 200 --seed 7811 --out w
./hitless lab run --workload w --report r.json
```

Three figures together are the p50, the p99 and the slowest, in ms.

| | `5b814263` | `7ceaa51e` |
|---|---|---|
| Verdict | passed | **not kept**: we printed the wrong line of its output |
| Committed of 4,000; refused; rules rewritten | 4,000; 0; 0 | 4,000; 0; 0 |
| Probes, none of them excused | 7,706,663 | 7,346,850 |
| In force, all | 44 / **349** / 1,166 | 34 / **235** / 702 |
| The 3,242 small | 42 / 307 / 843 | 33 / 194 / 432 |
| The 120 wide | 164 / 959 / 1,166 | 140 / 630 / 702 |
| Beside no fault: 277 and 652 commits | 28 / 140 / 207 | 26 / 115 / 166 |
| The controllers' upgrade, and its slowest commit | 102.2 s, 959 | 31.3 s, 702 |
| The agents' upgrade, which outlasted the commits | 285.1 s, 1,166 | 268.2 s, 630 |
| The killed leader votes again; the slowest commit | 22.1 s; 521 | 6.0 s; 417 |
| The slowest commit beside the paused leader | 1,166 | 388 |
| Elections, and epochs | 4, 23 | 5, 17 |
| Loading 40,036,080 rules | 240 s | 160 s |
| Peak MiB, one controller; in total | 5,625; 34,873 | 3,066; 29,821 |
| Waited for the host, CPU-seconds | 689 | 7 |

**The goals for the p99, both upgrades, the loading and the memory are all missed.**

A typical wide commit of the new build spent 13 ms in the client and the network, 9 being received, 11 being drafted, 20 on the begin, 50 preparing, 13 on the commit, and 30 on the flips and the third append.
A small one spent 8 on the begin, 3 preparing, 7 on the commit and 10 on the rest of that list.

Afterwards `scripts/measure-api` ran on the new build's lab, with 20 calls of each kind. The lab's own commits go by gRPC, so the JSON code was cold. A watch is timed from the sending of its commit. Medians, in ms:

| class | commit | dry run | lookup | first page of the policy | watch |
|---|---|---|---|---|---|
| `small` | 31 | 17 | 9 | 16 | 95 |
| `path` | 23 | 13 | 8 | 14 | 96 |
| `pinpoint` | 21 | 14 | 16 | 60 | 93 |
| `wide` | 130 | 91 | 9 | 57 | 156 |

## The last build

`7dc7e98a` had one run, of seed 9231, on another such machine. There was no time for the old build beside it. **It kept every promise, and was slower than both earlier runs of 0.3.0 in every time below but the agents' upgrade.**

| | |
|---|---|
| Committed of 4,000; refused; rules rewritten | 4,000; 0; 0 |
| Probes, none of them excused | 4,962,706 |
| In force, all | 48 / **608** / 1,433 |
| The 3,252 small; the 114 wide | 47 / 593 / 1,040; 245 / 1,228 / 1,433 |
| Beside no fault: 308 commits | 31 / 173 / 388 |
| The controllers' upgrade, and the p99 beside it | 46.0 s, 682 |
| The agents' upgrade, and the p99 beside it | 157.6 s, 595. It overlapped the next two faults |
| The killed leader votes again; the p99 | 10.1 s; 948 |
| The p99 beside the paused leader | 933 |
| Rules that new agents read, and were not handed | 48,230 |
| Loading 40,035,948 rules | 257 s |
| Peak MiB, one controller; in total | 3,030; 28,832 |
| Waited for the host, CPU-seconds | 295 |

The host was busy, and loading took 1.6 times as long as for `7ceaa51e`, so the machine may explain much of this. But the p99 is 2.6 times as high, and **a regression is not ruled out**. The two builds have yet to run on one machine.

On that machine, `cluster status` against a small lab that had just started took 1.2 s (0.9 to 1.5, 14 calls), and 2.5 s in 0.2.0 (2.2 to 3.1, 21 calls). The goal is 0.5.
