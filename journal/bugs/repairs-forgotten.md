# A stall of the ledger cancelled all repairs (S1)

**Found by** the review of `9aeba45`.

**How it showed.** The controllers stood still for 9 s during a refill. A minute later the switch was reachable and lacked a third of its rules,
with nothing queued and no alarm. In another run 60 of 150 denies that were `COLLECTED` stayed open.

**Cause.** After 2.5 s without news of the ledger, `Switchboard` closes every line until its agent has been heard again. `Reconciler` and `Delivery` drop
their work for a closed line, and count on a survey when it opens. But the line remembered that it had been surveyed in this epoch.

**Fix.** `Surveys.follow` forgets the last survey whenever a line closes, for whatever reason. A survey that is on its way then doesn't count either. And each
controller surveys each switch again a minute after its last survey, at most one every 10 ms, so a repair that is lost in some other way is late and not lost.

**Tests.** `RepairTest.aRepairOutlivesAStallOfTheLedger` and `aDifferenceThatNobodyReportsIsFoundByARoutineSurvey`. Both fail without the fix. The review's two
scripts, on real processes, passed once each. They depend on a race, so that proves little.

**Cost.** With 2,400 switches, 40 surveys a second from each controller, of 60 digests each. One that meets a commit under way lists that shard, and may write that
slice once more. After a stall all switches are surveyed, as after a new epoch.

**What failed.** The first two forms of the test passed without the fix. The lines are closed for only a few milliseconds, and a repair has to fall due just then.

**A second reader** interrupted seven slow refills of 150 tenants on Open vSwitch: by pausing all controllers, two of them, all three times in a row or together with the agent, and during a hold and a handover.
Each refill was complete within 7 s of the pause's end, long before a routine survey was due. Nothing was found.
