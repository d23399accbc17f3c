# A watch passed over commits and said that it had missed none (C5)

**Found by** the review of `9aeba45`.

**How it showed.** A tenant made 80 commits with a source of 1 MB each. A watch from before them returned 67, and `missedSome: false`.
By reading, a cursor from before a restore was refused until the new count of commits passed it, and then skipped those in between.

**Cause.** `Watches` left out a commit whose step the history had dropped. And a cursor was only a count, which a restore takes back.

**Fix.** A dropped commit sets `missedSome`. To return it with only tenant and version would have shown counts of zero that are false.
After a restore, cursors also name the epoch that it skipped to. One that names another gets `missedSome` and a new cursor, and so does one that is ahead
of a held ledger.

**Test.** `WatchTest`. The review's script no longer shows the bug.

**Cost.** The first release refuses such a cursor, so they begin at level 5. In a cluster that was once restored, raising the level gives each watcher one needless `missedSome`.

**A second reader** kept three watches of the Java client open through eight faults of controllers, and none skipped or repeated any of 744 commits. After two restores, three cursors from the earlier histories each got `missedSome`.
