# A lone voter with a damaged log and a damaged note served without commits

**Found by** the model that [added the note](../decisions/torn-log.md). It was then shown with a real member.

**How it showed.** The end of the log and the file `acknowledged` were zeroed. The voter started without its last commit.

**The cause.** A damaged note counted as none, since a loss of power could leave zeros in a new one.

**The fix.** The first note is renamed into place, and a damaged one stops the start. The message says how to go on without it. A note that is gone or has no bytes still counts as none, as it must for a voter that was never alone.

**The test.** `TornTailTest.norDoesItIfItsNoteOfThemIsZeroedToo`.

**The cost.** A damaged note beside a whole log now needs an operator.
