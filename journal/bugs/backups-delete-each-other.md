# Two runs of `backup --keep 1` left no backup (3-D3)

**Found by** a model testing suspected losses.

**How it showed.** Two runs finished together, both said "verified", and the folder was empty.

**The cause.** Each took its own file for the newest, and deleted the other's.

**The fix.** A run lists the folder before it asks for its backup, and deletes only from that list (`EarlierBackups`).

**What we didn't do.** A lock would keep one file, but that of the run which finished last, whose copy may be the older.

**The test.** `EarlierBackupsTest.runsThatOverlapDoNotDeleteEachOthersBackups`.

**The cost.** Runs that overlap leave a file too many until the next.

## The drafts of killed runs (3-T96)

**How it showed.** A model testing backups suspected it. On real processes, a run that was killed while it verified left a hidden draft and an unpacked copy, which no later run deleted. They could fill the folder's disk.

**The fix.** With `--keep`, a run first deletes those that have not changed for a day. A newer one may be that of a run under way.

**The test.** `EarlierBackupsTest.onlyTheDraftsOfRunsThatWereKilledLongAgoAreDeleted`.
