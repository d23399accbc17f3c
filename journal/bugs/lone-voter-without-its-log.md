# A lone voter served without its newest log file (3-D9)

**Found by** a model testing suspected losses.

**How it showed.** After a crash, the open segment of a cluster of one was missing. The controller became ready with version 1 of 4.

**The cause.** The note of what was acknowledged was compared only with the open segments that were found.

**The fix.** It is also compared with the end of the loaded log. The note lies beside the log, so a lone voter with a snapshot and no log folder doesn't start either.

**The test.** `BadDiskTest.aLoneVoterDoesNotStartWithoutItsNewestEntries`.

**The cost.** None.
