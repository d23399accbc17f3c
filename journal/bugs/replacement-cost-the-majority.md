# A replacement left two voters (LG2, LG3)

**Found by** a tester, on release 0.9.0.

**How it showed.** The leader died just after it had removed the absent voter. That voter came back, and three controllers of four could not commit (LG3). A forced start at the removed one later counted for the members.
In another run the spare's disk hung. It was chosen all the same, its promotion never ended, and no voter could be added (LG2).

**The cause.** The plan removed first and promoted afterwards. A spare counted as ready once it had begun to serve, and Ratis gives up only a newcomer that is silent.

**The fix.** `Membership.replace` makes one joint change, once the spare has stored a fresh entry. A spare is ready only while roll calls show that it stores the log (`RecentAnswers`). A newcomer that stores nothing for 20 s is no longer reported to Ratis as alive,
which gives it up 30 s later. The plan prefers another ready spare, and takes an unlisted one back afterwards. Only a member's word forces the others' start.

**The tests.** `ReplacementTest.thereAreNeverFewerVotersThanBefore`, `BadDiskTest.aListenerWhoseDiskHangsReplacesNoVoterAndKeepsNoOtherChangeOut`, `KnownVotersTest.oneThatIsNoMemberForcesNoStart` and `SparePlanTest`, whose order of steps changed with the plan.

**What it cost.** Every member calls each listener's roll once a second.
