# Two controllers each left the lead to the other (10-S2)

**Found by** seed 2001719 of the simulation, at `c4e11c5be`.

**How it showed.** Nobody could reach the leader's peer port, and neither other controller was willing to lead. After 2 s the leader took all shards, and calls that came to the others waited.

**The cause.** Each controller keeps its own record of everybody's symptoms. Both were on probation in their own eyes and fit in the other's, so each saw a better leader than itself.

**The fix.** A heartbeat says how its sender rates itself as a leader. A controller leaves the lead only to one that also calls itself better, which allows no circle. A controller of 0.9.0 says nothing, and is judged as before.

**The test.** `HealthMonitorTest.twoOnProbationDoNotBothLeaveTheLeadToTheOther`, which failed first. Its first form passed without the fix: the two were stuck in turn, and each still doubted the other for having been silent.
