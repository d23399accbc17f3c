# Cancelling nothing erased the audit trail, and long entries hid others

**Found by** a tester of [the fix of A10](audit-trail-erased.md).

**How it showed.** 92,000 calls of `/v1/queue/cancel` that cancelled nothing pushed another tenant's commit out of all eight files. After 12 of them, `hitless audit` skipped entries.

**The causes.** Every answer that was no problem counted as a change. The reader took 2,500 bytes of a file for each entry that it wanted, and then went on to the older file.

**The fix.** A cancellation that cancels nothing goes with the refused calls. The reader widens its tail until it has enough, or the whole file.

**The tests.** `AuditTrailTest.aCancellationThatCancelsNothingSharesNoFileWithTheCommits` and `AuditFileTest.longEntriesHideNoOthers` fail without it.

**The cost.** None. Some 300,000 real commits or cancellations, or repeats of one, with the longest ids still push older ones out. Ship the trail.

**A second reader** ran the 92,000 calls again. The other tenant's commit was kept, and `hitless audit`'s call skipped nothing.
