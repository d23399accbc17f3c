# Format level 6: named features, a seal that shows the level, and no commits at level 4
<!-- topic: The ledger -->

**The problem.** Forty-odd places compared the level with the number 5, and none said why. Only one raise, from 4 to 5, had ever existed, and the code took that for granted.
With an empty level 6 added, one test of 251 classes failed: `RestoredLevelTest`. After a restore the level could no longer be raised again, because absent agents were trusted with exactly level 5.
Worse, and failing no test, a backup of level 5 under switches of level 6 was not recognised at all. The simulation never changed level, and `RollingUpgradeIT` never raised it.

## How a restore learns which level it has lost

A switch holds the mark of the last record under which it was written. From level 5 that mark has a seal, so "sealed, while this ledger seals nothing" meant a lost raise. That can't tell 5 from 6.

| option | verdict |
|---|---|
| The agent says the last level that it was told | An agent can make it up, and then stops every restore until the level is raised for good. A new agent without its disk doesn't know it |
| A new field in the mark, under the seal | The mark lives in one flow entry, which would need another action, and a reader for both forms in the agent |
| **The seal depends on the level** | Chosen. No message, flow entry or agent changes. The controller tries each level's seal, which is one more keyed hash for each mark that it seals, and two more for each that it checks |

A seal has 47 bits, so trying two levels leaves a guess one chance in 2^46. A restore is refused until `raise-level --to` has returned to the level that the switches show.
Absent agents are trusted with that level and no higher one. Neither losing option was built.

## Level 4 opens, and commits nothing

The first release said that a commit was in force before it recorded that, and half of `InForceAnnouncer` existed to write as it did. That is deleted, with three smaller branches.
At level 4 a rollout now proposes nothing, as under a hold, and the API answers a commit with what to run. The answer is "unknown" and not a refusal, since an old controller may have made that very commit.
Replay at level 4 stays, because a crash leaves records of that level in the log.

The design review also wanted a new controller to take no shard while an old owner lives. That was left out. It would shorten the pause in commits from "the first new controller" to "the last one",
and not end it, and a cluster that wants no pause goes through 0.2.0.

**A mistake.** The tests that committed at level 4 were deleted with that code. A second reader saw that they were the only tests of a rollback that is given up, and of the doubt about what the first release
had said. Data of level 4 still leads to both. `FirstLevelDataTest` has them again, on a store whose level is set back by hand.

## What tests it

| test | what it showed |
|---|---|
| One seed in four is founded at level 5, and raises it at a random moment of the storm | The other seeds draw as before. The planted bug `restore-below-the-switches-level` is caught by seed 39 |
| `RollingUpgradeIT`: the real 0.2.0, this build, back, this build, the raise | 2,600 commits of 2,600, 181,732 probes, none lost, no rule rewritten. On that busy machine the raise came after the last commit, and met only probes. Its steps wait for each other, so no speed is assumed |
| `EarlierDataIT`: the real 0.1 and 0.2.0 write folders and a backup, and stop cleanly or by SIGKILL | This build gives the same fabric, tokens, versions and commits, raises the level, rolls back to an old version, and restores the backup |

**The raise has not yet met commits on real processes.** Each round of three controllers takes about a minute, so in each of the three runs whose reports were read the raise came 23 to 48 s after the last of the 130 s of commits.
A run with 240 s of commits **failed**, at a load average of up to 225: 3 of 4,800 commits were refused as `TIMED_OUT` while controllers were replaced, and the raise came at 451 s. None of its 464,632 probes was lost.
It was not traced or run again, and the test keeps its 130 s.

Stored folders in the repository would be quicker than building two old releases. But they hold certificates and addresses, and show only what somebody once thought of storing.
