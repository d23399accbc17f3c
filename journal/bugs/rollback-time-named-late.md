# `apply --confirm-within` named a later time than that of the rollback

**Found by** a tester.

**How it showed.** The command said "It rolls back at about T", and T was late by 15 to 25 s when it was repeated under its request id, or when its answer waited for a silent edge.
A `confirm` 12 s before T was refused. After the rollback, a repeat still named a time to come.

**The cause.** It added the window to the time of the answer. The window begins at the commit.

**The fix.** It reads the ledger's time, or says that another version has followed. If that read fails it names no time.

**The test.** `OperatorIT.repeatedCommitPromisesNoRollbackOnceItsWindowHasEnded`. It failed without the fix. In the tester's three cases the time is now right within a second, or none is named.

**What it cost.** One more read, of at most 3 s, after a commit with a window.

**A second reader** reran the tester's cases on real processes. The times that were named were right within a second, and repeats after the rollback said that another version had followed.
