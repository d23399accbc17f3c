# A sick disk or a flood lost the audit entries of denials without a trace (K28)
<!-- topic: Bugs -->

**Found by** the review of `9aeba45`. This is what [the earlier fixes](calls-entered-first.md) left, and the fault model left out.

**How it showed.** While a controller's disk hung or failed, the calls that it denied were in no trail. After a flood, only a metric said that entries were missing.

**The cause.** Denials were never copied, lest strangers reach every disk. But strangers can call every controller anyway.

**The fix.** A denial that the disk has refused, or not taken in 0.2 s, goes to the other controllers. At most 16 are on their way to each, in room that no other entry needs. After a loss, the next write adds an entry with the number that is missing.

**The test.** `AuditTrailTest.aDenialThatTheDiskRefusesIsKeptByAnotherAndCountedHere`.

**What is left, and why no fix is possible.** A call has been made once it is sent, whatever its answer. Strangers can send more than any disks can take, and to hold their calls back would only keep operators out too.

**What is left, and was not mended.** A commit whose controller dies before the ledger hears of it has changed nothing, and may have no entry. Syncing that first would mend it, [as it once did](audit-in-the-records.md), at one more sync for every commit.
`AuditTrailTest.aCommitThatIsBegunIsOnADisk` is expected to fail.

**The cost.** None on a sound disk.
