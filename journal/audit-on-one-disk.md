# One lost disk took the audit entries of administrators' changes (3-D1)
<!-- topic: Bugs -->

**Found by** a model testing suspected losses.

**How it showed.** A guard was lifted and an admin's token made at c1. After c1 got an empty disk, `hitless audit` showed neither, and reported no gap.

**The cause.** Only commits' entries are in the ledger. Any other went to a second controller only if the first one's disk was slow.

**The fix.** Entries of administrators' calls and of cancellations go to all controllers, and the call waits for a majority. `AuditRecovery` copies the administrators' entries
that a controller lacks, so replacing every disk in turn loses none.

**What we didn't do.** Putting the entry in the record needs a format level, and misses the calls that make none, such as a forced start, and all entries from before the raise.

**What we got wrong.** Recovery first waited for most of the others, and the majority counted listeners. A model testing this fix saw that dead ones would hold up both.

**The test.** `AuditTrailTest.anAdministratorsEntryOutlastsTheLossOfEachDiskInTurn`.

**The cost.** Two more round trips and syncs for an administrator's call, one for a cancellation, and none for a commit. Without a majority each waits up to 2 s, and
then goes on with fewer copies until the next recovery. Entries of cancellations, and of calls before the last 10,000, are not copied again.
