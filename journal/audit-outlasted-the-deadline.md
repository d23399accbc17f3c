# A commit waited for its audit entry long after its deadline

**Found by** a tester.

**How it showed.** With `changes.jsonl` hanging on all three controllers, commits with a `timeoutMs` of 1,000 got their 503 after 5.3 s, three times of three.

**The cause.** [The wait for any controller's disk](commits-missing-from-the-audit-trail.md#a-slow-disk) took no account of the deadline.

**The fix.** It lasts at most 1.5 s longer than the commit has left. That is time enough to pass over one silent colleague.

**The test.** `AuditTrailTest.aCommitWaitsForNoDiskLongAfterItsDeadline`, which failed without it.

**What it cost.** A commit that has succeeded gets a 503 sooner while every disk is slow.

**Left.** The same commits are now answered after 2.7 s, which is still late, and a part of U8. A shorter wait would turn successes that come at their deadline into 503s whenever one sync is slow.

**A second reader** only read it. The wait can't be negative, and no success is answered without an entry on some disk.
