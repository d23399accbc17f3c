# Tests that changed on the way to 0.3.0, and whether they are as strict

A second reader, a model that wrote none of these changes, read each change to an existing test, check or planted bug since `5b814263`.
Tests that only followed a new signature, and planted bugs that only followed their lines, are left out. [Earlier changes](changed-tests.md) have their own page.

## Looser

| test or check | commit | what it now lets pass | verdict |
|---|---|---|---|
| `StalledSwitchTest`'s long pause, 11.5 s where it was 30 s; the known bug of a pause of 70 s, deleted; three tests in which commits took a silent switch's room or row | `96425ac8` | The loss of packets that a switch holds for over 12 s, and refusals beside a dead switch | It follows the fault model, which gives a pause 10 s and ranks a drop above a refusal. The product is weaker for pauses of 12 to 60 s |
| `LongPathTest`'s commits on 70 links, 5 s where they had 1.5 s | `96425ac8` | A slower drain | Acceptable: they used to pass by taking the room |
| The lab's count of rewritten rules | `683e3c8d` | Any rule of a tenant that is written within 2 s of a bundle that collects one of its versions | Acceptable. The same 2 s followed each commit before, and now there are two such windows |
| `LateRoomTest`, three cases of `SilentSwitchTest`, two of `RollbackTest`, and the test of T5 | `40692431` | A 503 where they demanded a refusal. In T5, hasty commits may be sent ten times | As strict for outcomes, since most also demand that the repeat commits. **The check under load has become weaker without a change:** it judges refusals, and would not notice a valid commit that only ever gets 503s before the faults end |
| The simulation's `FailedCommits` | `c2094c84` | `SWITCH_UNREACHABLE` after a cold start, for a tenant with no healthy edge that is unpinned | Acceptable: it is narrow, and the price of the fix for old disks |
| The planted bug `range-takes-one-entry-of-room` | `026d35e5` | It was never caught, and was replaced by another | **A gap:** the simulation doesn't notice a range that is counted as one entry |
| `ChaosIT`'s place in `./check` | `ff8ed441` | It failed beside other labs with 189 dropped probes, and now runs alone | Its limits are the same, but its conditions were eased after a failure. The slow refill that it met is not mended |
| `Rest.sendOnce` | `efd091f5` | It repeats the 503 of a controller that stood still | Acceptable: that attempt is not recorded, and the tests of stalls use raw sockets |
| `queue-room-never-looked-at-again` | `c5168f7a` | It names a finale, so ordinary seeds need not catch it | Acceptable |
| The kernel guest's traffic and fabric | `5001a6b0` | A quarter of the datagrams, half of the pings, and one spine | Acceptable for an emulated guest, but a short loss is missed more easily |

## Looser, and put right

| test or check | commit | what was wrong | mended in |
|---|---|---|---|
| The kernel guest's commits | `5001a6b0` | After failed runs, a refused commit was sent again under a new id without limit | `614a473c`: a refusal fails the run again |
| `FirstLevelRollbackTest`, `FirstLevelHandoverTest` | `b0bbf50a` | They went with commits at level 4, and were the only tests of two alarms and of an inherited doubt, which stayed | `a5967397` |
| The strict chaos in `./check` | `2ab0a2b3` | It was skipped on under eight cores | `b3180260`: from four |

## As strict, or stricter

| test or check | commit | verdict |
|---|---|---|
| The mirror and the fail mode in `OpenVswitchTest`; U11's seed | `a24123a2` | Stricter: no longer expected to fail |
| `scripts/strict-chaos`, `scripts/unexcused` | `2ab0a2b3` | Stricter: a run with no verdict fails. **Every dropped probe is still excused** |
| The runner of `./check` | `2ab0a2b3` | As strict: it finds every class that has tests, a divided class loses none, and a job with no test fails |
| `RollingUpgradeIT`, `RestoredLevelTest` | `3d66b393`, `c23f15fd` | Stricter: a third upgrade, the raise, and three pairs of levels |
| A successor's purge, now `aSuccessorSaysHelloOnlyOnceTheCacheIsRevised` | `7b9b2988` | As strict: it asks for no hello while the cache is stale, and for the new stamp after it |
| `CollectionWatch`, `FairRefusals`, and tests that now demand collection | `96425ac8`, `683e3c8d` | Stricter: no commit excuses an early collection, and old versions excuse no refusal |
| The judges' models of rules | `72c68521` | Stricter: they know more fields |
| `ValidationTest`, `LargeChangeTest` and `SilentSwitchTest` on a draining switch; K8; `get --source` | `a35278d4`, `f075f78c` | As strict for the new rule, under which a drop is allowed there |
| `KnownCablingBugsIT`, `WrongLinkTest`, `RemovedSwitchTest`, `RestoredLinksTest` | `5e4cb228`, `3134092f` | Stricter: K4, K5, K33 and U9 are no longer expected to fail |
| The simulation's excuse for a closed link | `5e4cb228` | As strict: only after a reboot, a lost carrier or a foreign write, and every link must be open at the end |
| `QueueTrial`, and U10's seed | `c5168f7a`, `cdd3604d` | Stricter than in 0.2.0: no commit may expire in a wave. At first no wave could be aborted at all, which also failed shed commits |
| `CachedFlows` | `fd09e52d` | As strict: it refreshes only an entry whose outcome is unchanged |
| `RollingAgentUpgrade` | `62c1bdfe` | Stricter: 503s had hidden its planted bug, and each commit must now be made in its own time |
| `StallClockTest`, `SwitchTroubleIT`, `OperatorIT`, `ReleaseIT`, `OpenVswitchConformanceTest`, `flow-restore-wait-ignored` | `efd091f5`, `b55ac1df`, `f461a94f`, `026d35e5`, `fa9ce386` | As strict: each follows a change of the product or takes a race out, and keeps its assertion |
| The contract's VLANs | `3c5177ee` | As strict. The new tests of matches had run the shared counter past 4,094, and had only been tried by themselves |
| `Operators.beginNothingUnasked` | with [two late seeds](../bugs/two-seeds-after-the-merge.md) | As strict: no check changed. Only a straggler whose id has no outcome is left out, and only in the last trial A later reading found it [slightly looser](../bugs/two-seeds-after-the-merge.md) |
