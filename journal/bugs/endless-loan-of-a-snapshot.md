# A follower's full disk filled the leader's (3-L5)

**Found by** a model testing the ledger.

**How it showed.** A follower without room for the snapshot was restarted again and again. The leader's log grew until its disk was full too.

**The cause.** Each attempt renewed the loan of the snapshot, during which the leader took no other and purged nothing.

**The fix.** A loan is void once the log since the snapshot is larger than both the snapshot and the log that is kept anyway. A new snapshot is then less to send.

**The test.** `SnapshotTest.aBorrowerThatNeverFinishesDoesNotKeepTheLogFromBeingPurged`.

**The cost.** A transfer that is slower than the log grows begins again.
