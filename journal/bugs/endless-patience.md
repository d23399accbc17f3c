# One very long patience stopped the Java client's timer (C8)

**Found by** the review of `9aeba45`.

**How it showed.** After a commit with `Duration.ofMillis(Long.MAX_VALUE)`, no call of that client was retried, hedged or timed out again.

**Cause.** `toNanos()` overflowed in the dispatcher's tick, and an exception cancels a scheduled task.

**Fix.** `Timing` counts anything longer than a century as a century. A call that throws all the same ends as unknown, and the others go on.

**Test.** `HitlessClientTest.anEndlessPatienceStopsNeitherItsCallNorAnother`. The review's script no longer shows the bug. The fix costs nothing.

**A second reader** mixed the longest and the most negative `Duration` with ordinary ones on two shared clients, while controllers were killed and paused. Every call ended, and every definite outcome agreed with the history.
