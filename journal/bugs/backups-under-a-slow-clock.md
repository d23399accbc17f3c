# A slow clock made `backup --keep` delete the newest backups (3-D8)

**Found by** a model testing suspected losses.

**How it showed.** A lone controller's clock went back. Of six backups, `--keep 3` left the second, third and sixth, and the sixth had the oldest name.

**The cause.** Files were named by that clock, and deleted in the order of their names.

**The fix.** A name's time is at least a millisecond after the latest in the folder.

**The test.** `EarlierBackupsTest.theLastOnesStayThoughTheClockHasGoneBack`.

**The cost.** After a fast clock, names run ahead until the true time has caught up.
