# A newcomer's empty row took the room of a rollback (3-T90)

**Found by** a model reading [the empty rows](in-the-way-of-other-commits.md). It was shown in a core, and not on real processes.

**How it showed.** Three tenants had left a nearly full switch unconfirmed. A fourth came to it with a commit that waited for a paused switch, and all three rollbacks waited for it.

**The cause.** A commit is admitted without its empty row, which it gets if the table has room. That test ignored the rows that are kept for rollbacks.

**The fix.** From level 9 it counts them. Earlier levels give the row only where packets go already, and can't change.

**The test** is `KeptRowsTest`. `KeptRowsBelowLevel9Test` is expected to fail.

**The cost.** On such a switch a failed first commit can stop one that begins to send there (K14).
