# An agent that was too old for the level deleted routes and guards (3-O1)

**Found by** a model testing the operator's tools.

**How it showed.** At level 6, `cluster upgrade --to 0.2.0` started an old agent. It ousted the running one, was turned away, and then deleted the fixtures that it didn't know.

**The cause.** An agent takes a switch whose identity entry names the cluster on its disk, before any controller has judged its level. Level 5 hid that id from 0.1, and level 6 did nothing like it.

**The fix.** From level 6 the disk has `cluster 0`, and then `level N to ID`, which 0.2.0 and 0.3.0 skip. So they wait for a controller to admit them. The line is written before the
level's first fixture. An agent that reads a level above its own stops, so later levels need no further trick. `cluster upgrade` refuses a `--to` that is too old.

**What we didn't do.** 0.2.0 and 0.3.0 read the file by one pattern, so no line shuts out only the first.

**The test.** `FenceFileTest.fromLevelSixTheLastClusterThatEarlierReleasesReadIsNone` and `aLevelThatThisReleaseDoesNotKnowEndsTheTakeover`, `SuccessorTest`, and `RollingUpgradeTest.aReleaseThatIsTooOldForTheLevelIsRefused`.

**The cost.** Going back to 0.3.0 needs a running controller, and that agent logs a damaged line whenever it reads its disk.
