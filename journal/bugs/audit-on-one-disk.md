# One lost disk took the audit entries of administrators' changes (3-D1)

**Found by** a model testing suspected losses.

**How it showed.** A guard was lifted and an admin's token made at c1. After c1 got an empty disk, `hitless audit` showed neither, and reported no gap.

**The cause.** Only commits' entries are in the ledger. Any other went to a second controller only if the first one's disk was slow.

**The fix.** Entries of administrators' calls and of cancellations go to all controllers, and the call waits for a majority. `AuditRecovery` copies the administrators' entries
that a controller lacks, so replacing every disk in turn loses none.

**What we didn't do.** Putting the entry in the record needs a format level, and misses the calls that make none, such as a forced start, and all entries from before the raise.

**What we got wrong.** Recovery first waited for most of the others, and the majority counted listeners. A model testing this fix saw that dead ones would hold up both.

It also left out cancellations, which can't be found again among the commits' lines, and whose beginnings stayed on one disk. Both kinds now go to a majority, and to files of their own as well, from which they are recovered
(`LastingTrail`). An operator can make any number, so they share no file with administrators' calls.

**The tests.** `AuditTrailTest.anAdministratorsEntryOutlastsTheLossOfEachDiskInTurn` and `soDoBothEntriesOfACancellation`.

**The cost.** Two more round trips and syncs for an administrator's call or a cancellation, and none for a commit. Without a majority each waits up to 2 s, and
then goes on with fewer copies until the next recovery. Entries of calls before the last 10,000, and of cancellations before 0.5.0, are not copied again.
