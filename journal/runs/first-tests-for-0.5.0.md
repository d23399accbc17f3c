# Testing 0.4.0, and the first fixes of 0.5.0

Seven models tested real processes on a very busy machine, with scripts of their own that are not kept here. Each find has an entry under its id, or in the entry of the fix that it broke.
See also [the verdicts on the promises](promises-of-0.4.0.md), [the suspicions](../decisions/suspicions-of-0.4.0.md) and [the second reading](second-reading-for-0.5.0.md).

## The main job

Three controllers, and Linux hosts on the user-space datapath with network files, tracked connections and a guard, went from `9af0c8e3` to the new build under commits, back, forward again and up to its level.

| build | commits | datagrams | lost, mixed, cut or refused |
|---|---|---|---|
| `6a131e5b` | 560 | 149,683 | None. An earlier run failed, since its script took 503s for refusals |
| `0e3e0713`, before the last fixes | 787 | 304,373 | None |

## Breaking the fixes

| part | finds | only read |
|---|---|---|
| The start gate, the audit trail, files and rollbacks | Four regressions and two gaps | L10, 3-L1, 3-T14, 3-T22, 3-A5, 3-T38 |
| Links, ports and refills | Two regressions and four gaps. [One regression is kept](../bugs/cable-moved-unseen.md), as a cost | 3-T39, 3-T40 |
| Rollouts and the underlay | [One regression](../bugs/rebooted-switch-got-no-routes.md) | 3-T27, K37, T5 |
| The tracker, fragments and adoption | That one, and three more | K34, 3-X5, 3-T46 |

No second model has tried to break the fixes of deadlines, revocations, restores and 3-T49, or the mends of these finds.

## The whole check

Its first complete run had two failures.

- The agent's warm-up failed on an effect for BFD, which the fix of 3-J7 now gives for any fabric. It passes over that.
- The planted bug `carried-packets-affect-no-edge` was no longer caught in its 100 seeds. `CarriedVersions.changeOnlyTheTarget` is aimed at it.

## What the fixes cost together

`9af0c8e3` and `e81dfa0d` ran alternately on 32 AMD EPYC cores of a shared host. Every run kept every promise, and made all 4,000 commits.

```sh
./hitless lab generate release --scale 0.25 --seed 7811 --seconds 200 --out w && ./hitless lab run --workload w --report r.json
```

| three runs each | 0.3.0 | 0.5.0 |
|---|---|---|
| Until in force, p50 in ms | 24.3, 25.9, 25.3 | 25.5, 25.2, 26.3 |
| p99 | 193, 222, 190 | 202, 191, 222 |
| Slowest | 564, 1,160, 573 | 694, 564, 622 |
| CPU, s | 5,179, 5,113, 5,146 | 5,275, 5,242, 5,449 |
| The agents' upgrade, s | 76, 68, 68 | 77, 73, 78 |
| Elections. The extra ones were not traced | 3, 3, 3 | 4, 5, 4 |

## `paths` with 2,400 switches, at `be990b5a`

```sh
./hitless lab generate paths --scale 1 --seconds 60 --seed 49352 --tenant-share 0.0111 --out w
./hitless lab run --workload w --report r.json --probe-rate 20000
```

**It has no verdict,** in one run on 32 cores with nothing else running: a switch process was silent for 5.0 s, with no fault to explain it. All 300 commits were made, and of 1,502,438 probes none was mixed or dropped, and 6 were excused.
The report also counts 161,532 leftover rules. Neither they nor the silence have been traced.
