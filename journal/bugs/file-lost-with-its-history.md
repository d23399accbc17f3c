# A tenant's file was lost or disowned with its history (ED3, LI5)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** After a rollback to a version with a `source` of its own had expired, the tenant had no file. After a file's version had expired, a drain got every file and edit refused for changes that nobody had made.

**The cause.** Such a rollback stored no file, and the trim took it for the file's end. Without the old version, the file was compiled again over today's fabric to see what else had changed.

**The fix.** A rollback always stores its version's file. If that version had other changes than blocks, `FileNote.rules_of` says so. The trim notes in `HistoryUsage.trimmed_at_its_file` whether only blocks have followed the kept file. [The decision](../decisions/whose-an-item-is.md#whether-the-rules-are-the-files) has the options.

**The tests.** `WayBackTest.theFileOutlivesTheHistoryOfARollbackToAChangeInJson` and `blocksAloneStopNoFileWhoseVersionHasGoneThoughItsPathsAreNoLongerTheBest`.

**The cost.** Two fields of format level 13. For a history that was trimmed at level 12 the file is still compiled again, now also without the drains. At level 12, a rollback to a version with other changes than blocks still stores no file.
