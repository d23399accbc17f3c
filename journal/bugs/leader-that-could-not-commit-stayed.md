# A leader that could commit nothing stayed leader (TR3)

**Found by** a tester, on release 0.9.0.

**How it showed.** Of five voters, the leader was cut from two, and a third one's disk hung. The three that were well reached each other, and no commit was made until the leader was killed.

**The cause.** The hung voter still answered heartbeats, so Ratis saw a majority. [A hung newcomer](replacement-cost-the-majority.md) was never given up for the same reason.

**The fix.** `FollowerAppender` no longer reports a follower as alive once it has stored nothing for 20 s, plus the time that the request takes at 1 Mbit/s.
A shorter time was turned down: an election allows a disk 16 s, and beside such disks every new leader would step down before its first commit.

**The test.** `BadDiskTest.aLeaderWhoseMajorityNeedsAHungDiskMakesWayForOneThatDoesNot`.

**What it cost.** Commits still stop for those 20 s.
