# The release day after the fixes of 0.3.0

Collection on demand, links that start closed and the other fixes of this release had never run at full size. The old build is
`5b814263`, which is 0.2.0, and the new one is `7cf628f6`. **There were two runs of the old build and only one of the new, all on one seed.**
Three of the new were planned. A run took 11 to 13 minutes, where nine were expected, so the last two were not started for lack of time. No run failed.

The machine was a virtual one with 32 AMD EPYC cores and 128 GiB, which ran nothing else; its host had other tenants. Each commit generated
its workload beforehand, and ran under its own lab.

```sh
./hitless --version && ./hitless lab generate release --scale 1 --seed 12701 --seconds 200 --out w
./hitless lab run --workload w --report r.json
```

Times are in ms unless they say otherwise. Three figures together are the p50, the p99 and the slowest.

| in the order run | old, `5b814263` | new, `7cf628f6` | old, `5b814263` |
|---|---|---|---|
| Verdict | passed | passed | passed |
| Committed, of 4,000 | 4,000 | 4,000 | 4,000 |
| Violations, commits refused, rules rewritten | 0 | 0 | 0 |
| Probes, none of them excused | 8,214,919 | 7,729,280 | 7,734,597 |
| **In force, all 4,000** | 59 / **672** / 1,892 | 41 / **262** / 623 | 46 / **325** / 634 |
| In force, the 3,234 small | 57 / 641 / 1,436 | 40 / 237 / 602 | 44 / 302 / 609 |
| In force, the 114 wide | 235 / 1,146 / 1,892 | 157 / 473 / 623 | 171 / 451 / 603 |
| Collected | 559 / 1,447 / 3,251 | 12,129 / 24,115 / 35,294 | 543 / 1,019 / 1,851 |
| Collected on demand, 40 commits | | 515 / 1,303 / 1,303 | |
| The controllers' upgrade, and its slowest commit | 122.0 s, 1,892 | 91.9 s, 392 | 98.2 s, 558 |
| The agents' upgrade, and its slowest commit | 306.6 s, 1,892 | 283.5 s, 623 | 284.0 s, 634 |
| A killed controller, and its slowest commit | 41.4 s, 1,050 | 36.6 s, 623 | 40.3 s, 609 |
| A paused controller, and its slowest commit | 10.0 s, 733 | 10.0 s, 602 | 10.0 s, 518 |
| Elections, and epochs | 4, 23 | 3, 23 | 4, 23 |
| Loading 180,000 tenants with 40,035,749 rules | 232 s | 217 s | 186 s |
| Peak MiB, one controller | 5,662 | 5,544 | 5,572 |
| Peak MiB, all controllers | 16,803 | 16,384 | 16,531 |
| Peak MiB, agents | 8,105 | 8,194 | 8,179 |
| Peak MiB, switches | 6,978 | 7,348 | 6,947 |
| Peak MiB, the lab's own process | 7,061 | 5,011 | 5,740 |
| Peak MiB, in total | 35,168 | 35,699 | 36,070 |
| The whole run | 762 s | 724 s | 653 s |
| CPU, s | 15,695 | 15,018 | 14,465 |
| Waited for the host, CPU-seconds | 658 | 116 | 9 |

The new build kept every promise at full size, and **its p99 of 262 ms still misses the goal of 100 ms**. The upgrades, the loading and a
controller's memory miss their goals too.

Its p99 is below both of the old build's, but **these runs do not establish a gain**. The old build's two differ by 347 ms, and the new one is
63 ms below the better of them. The first run waited far longer for its host than the others, which probably explains its figures, so the
second is the fairer one to compare with. Against that one the new build loaded 31 s more slowly, and also waited longer for its host. One run
can't tell which of the two is the cause.

Old rules now stay for 12 s unless something waits for them, so the time until a commit is collected measures something else than it did.
A caller who waits got it in 515 ms at the median, about as before. With nobody waiting, the p99 was 24 s and the slowest 35 s; why was not looked into.
