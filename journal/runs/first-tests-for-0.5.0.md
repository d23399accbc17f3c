# Testing 0.4.0, and the first fixes of 0.5.0

Seven models tested real processes on a very busy machine, with scripts of their own that are not kept here. Each find has an entry under its id, or in the entry of the fix that it broke.
See also [the verdicts on the promises](promises-of-0.4.0.md), [the suspicions](../suspicions-of-0.4.0.md) and [the second reading](second-reading-for-0.5.0.md).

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
| Links, ports and refills | Two regressions and four gaps. [One regression is kept](../cable-moved-unseen.md), as a cost | 3-T39, 3-T40 |
| Rollouts and the underlay | [One regression](../rebooted-switch-got-no-routes.md) | 3-T27, K37, T5 |
| The tracker, fragments and adoption | That one, and three more | K34, 3-X5, 3-T46 |

No second model has tried to break the fixes of deadlines, revocations, restores and 3-T49, or the mends of these finds.

## The whole check

Its first complete run had two failures.

- The agent's warm-up failed on an effect for BFD, which the fix of 3-J7 now gives for any fabric. It passes over that.
- The planted bug `carried-packets-affect-no-edge` was no longer caught in its 100 seeds. `CarriedVersions.changeOnlyTheTarget` is aimed at it.
