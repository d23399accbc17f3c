# Testing 0.6.0 again

Six more models tested real processes on a busy machine, with scripts of their own that are not kept here. Three found 13 bugs at `1099fa37`, four of them regressions of 0.6.0's earlier fixes.
Three then read the later fixes, and found 12 more, seven of them regressions. Two of those were found twice. The fix of [3-T97](../bugs/explicit-paths-moved-back.md) was taken out for one of those.

See also [the verdicts on the promises](promises-of-0.6.0.md), [the main job](main-job-of-0.6.0.md), [the third reading](third-reading-for-0.6.0.md), [the old scripts](scripts-of-the-finds.md) and [the fresh seeds](../bugs/seeds-that-the-judge-got-wrong.md).
The main job from 0.3.0 passed again at `9e4daca6`, with 756 commits and 178,678 packets.

**Only read by a tester:** the fixes of backups, of a laggard's word (K12), moved links, mirrors, the store of fragments, the wait for guards, ports at a restore, detours in a sweep, the rows kept for rollbacks,
floods before an undo, `trace` without BFD, and 3-T104. Nobody tried to break the mends of the 12, beyond running the scripts that had shown them.

## At `703c35a0`

The whole `./check` passed, with 3,391 tests. So did `./hitless demo` in a fresh clone.

```sh
./hitless lab generate release --scale 1 --seed 7811 --seconds 200 --out w && ./hitless lab run --workload w --report r.json
```

**The release day kept every promise at full size,** in one run on 32 cores with nothing else running. All 4,000 commits were made, and none of 4,616,513 probes was excused.
Until in force took 8.8 ms at the median, 78 ms at p99 and 328 ms at most. No earlier build ran beside it on this host, so that is no comparison.

## What the fixes cost together

`9af0c8e3` and `47273f18` ran [the same quarter of a release day](first-tests-for-0.6.0.md#what-the-fixes-cost-together) alternately, on 32 AMD EPYC cores of a very busy host. Every run kept every promise, and made all 4,000 commits.
Our command cut the medians and p99s off the output, so they were lost.

| three runs each | 0.3.0 | 0.6.0 |
|---|---|---|
| CPU, s | 6,072, 6,296, 6,186 | 6,985, 6,448, 6,678 |
| Slowest commit, ms | 5,262, 2,707, 8,501 | 5,576, 1,854, 2,010 |
| Waiting for the host's CPUs, s | 4,720, 3,588, 2,444 | 4,345, 870, 2,558 |

The median CPU is up 8%, as it was before these fixes.
