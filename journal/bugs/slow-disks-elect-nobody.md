# Slow disks could elect nobody (3-L3)

**Found by** a model testing the ledger.

**How it showed.** With syncs of 140 ms or more, even on one follower, commits stopped for good when the leader was killed.

**The cause.** A vote takes three syncs. Ratis waits for votes for one election time-out, and `VotingWindow` drops any that takes over 400 ms.

**The fix.** `VoteCollector` waits while the voter answers roll calls, for 2 s, and twice as long whenever that ran out. After a late vote it asks all who have voted once more, within one
window, and they answer from memory. So the start gate can still rely on all counted votes having been stated within 400 ms. A voter doesn't stand while it stores a vote.

**What we didn't do.** A wider window would break the gate's wait for forgotten votes, and a longer election time-out would slow every failover.

**The test.** `SlowDisksTest`.

**The cost.** One more round trip in a slow election. A split vote beside a hung disk lasts 2 s or more, not 0.4. One more private field of Ratis is set. A voter of 0.3.0 syncs again for the repeat, and so gains nothing.
