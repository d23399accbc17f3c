# A lone voter dropped commits after a zeroed sector (K19)

**Found by** the review of `9aeba45`.

**How it showed.** By reading, and then in the test. A synced sector that turns to zeros looks like a [torn write](../decisions/torn-log.md), so the log was cut there with
a warning, or with none if only zeros followed. Other voters would refill it. A lone one served without its acknowledged commits.

**Cause.** Nothing on the disk said how far the log had been synced.

**Fix.** A lone voter syncs its commit index to a second file before it applies an entry (`Acknowledged`). It doesn't start, and cuts nothing, if neither its log nor
a snapshot reaches that far. Stopping at every torn write would need no file, but an operator after each power cut. The first release ignores the file.

**Test.** `TornTailTest.aLoneVoterTakesNoZeroedSectorOfAcknowledgedEntriesForATornWrite`, which failed before the fix.

**Cost.** Two syncs for each write in place of one, in a cluster with one voter only. If the note and the log are both damaged, the cut goes unnoticed as before.

**A second reader** found that the note was written before the name of a new segment was synced. After a power cut between the two, a healthy lone voter refused
to start. The folder is now synced first. `PowerLossTest.aLoneVoterNotesNoEntryWhoseSegmentCanStillBeLost` failed before that.
