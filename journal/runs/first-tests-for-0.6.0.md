# Testing 0.5.0, and the fixes of 0.6.0

Seven models tested real processes on a busy machine, with scripts of their own that are not kept here. Three found 15 bugs in 0.5.0, and four found 16 regressions and gaps in the fixes.
See also [the verdicts on the promises](promises-of-0.5.0.md), [the failed runs](failed-runs-again.md) and [the second reading](second-reading-for-0.6.0.md).

Nobody has tried to break the mends of those 16, or the fixes of adoption, `trace`, copies and folders. Those of K9, 3-E1, 3-T62, 3-T68, 3-T75, 3-T77, 3-T78, the paging of receipts and the detection of forks were only read.

## The whole check, at `d9934316`

3,218 tests passed, and three failed.

| failure | outcome |
|---|---|
| Seed 1572 | [The judge was wrong](../bugs/seeds-that-the-judge-got-wrong.md) |
| The planted bug `sweep-forgets-earlier-routes` was not caught | `CarriedVersions.stallUntilRoutedAround` is aimed at it. 4 of its 100 seeds now catch it |
| The kernel's guest | [Open](../bugs/bystander-reordered.md) |

## What the fixes cost together

`9af0c8e3` and `d9934316` ran alternately on 32 AMD EPYC cores of a shared host. Every run kept every promise, and made all 4,000 commits.
The first pair waited longest for the host's CPUs. Each commit now takes one more sync, for its audit entry.

```sh
./hitless lab generate release --scale 0.25 --seed 7811 --seconds 200 --out w && ./hitless lab run --workload w --report r.json
```

| three runs each | 0.3.0 | 0.6.0 |
|---|---|---|
| Until in force, p50 in ms | 26.3, 23.1, 22.6 | 26.3, 26.5, 26.8 |
| p99 | 217, 182, 177 | 206, 200, 213 |
| Slowest | 603, 505, 521 | 541, 596, 732 |
| CPU, s | 5,416, 4,892, 4,856 | 5,293, 5,250, 5,269 |
| Elections | 5, 3, 3 | 3, 3, 4 |

The agents' peak memory is 5% higher. 0.3.0 has extra elections too, so those are no regression.

## `paths` with 2,400 switches, at `f275d68c`

```sh
./hitless lab generate paths --scale 1 --seconds 60 --seed 49352 --tenant-share 0.0111 --out w
./hitless lab run --workload w --report r.json --probe-rate 20000
```

**It passed,** in one run on 32 cores with nothing else running. It had 3,998 tenants and eleven faults. All 300 commits were made, and 3 of 1,481,076 probes were excused.
