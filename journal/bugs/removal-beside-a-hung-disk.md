# `cluster remove` counted on a hung disk (3-L4)

**Found by** a model testing the ledger.

**How it showed.** One follower's syncs hung, and the other follower was removed. The call never returned, and all commits stopped.

**The cause.** A voter counted as healthy if it answered a roll call, which takes no disk.

**The fix.** Before the voters change, the leader appends an entry, and counts only those that store it within 5 s.

**The test.** `BadDiskTest.noVoterIsRemovedIfThatLeavesAHungDiskInEveryMajority`.

**The cost.** One entry and a roll call or two for each change of the voters.
