# Commits that waited for a dead switch shut out those that didn't need it (C6)

**Found by** the review of `9aeba45`.

**How it showed.** After one failed commit, with 1,000 of a tenant's commits waiting for a dead switch, a deny on a healthy one got 503 every time.

**The cause.** After a failed commit every commit waits for an echo. That wait was an obstacle like any other, so it moved the commit to the
budget for blocked calls, which was full.

**The fix.** The wait is a judgement of its own, `Admission.Unheard`. It becomes an obstacle only when the echo is a second overdue.

**The test.** `SilentSwitchTest.commitsThatWaitForADeadSwitchShutOutNoneThatWaitsOnlyForAnEcho`.
In the case that first showed it, the deny went through at once.

**The cost.** None that is known.

**A second reader** read the change and ran its test, and found nothing.
