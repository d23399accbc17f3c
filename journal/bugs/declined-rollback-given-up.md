# A rollback that a switch declined was given up

**Found by** a tester, by reading. It was then shown in the core, and not on real processes.

**How it showed.** A switch declined an automatic rollback for lack of room. The rollback made way for another commit, which failed, and the unconfirmed policy then stayed for good, with an alarm.

**The cause.** The attempt was refused as `TABLE_FULL`, which ends a rollback. Left alone, the same attempt would have waited.

**The fix.** A switch's decline ends such an attempt as `TIMED_OUT`, so the next one follows.

**The test.** `RollbackTest.aRollbackThatASwitchDeclinesIsNotGivenUpForACommitThatFails` fails without it. **The cost.** None.

**A second reader** found, in the core, that this held only while the attempt's wave was open. An attempt that waited to begin again was still refused as `TABLE_FULL` after 10 s. Since a wave [makes way for a repair](slices-waited-for-room.md),
that took no other commit, only a rebooted switch that was full. `Backlog` now gives that refusal the five minutes that any lack of room has. Two more cases of `RollbackTest` fail without it. Two tries on real processes never had the switch decline.

**A third reader** only read that mend, and found no break.

**From release 0.7.0** no lack of room ends the attempts. The five minutes were to keep a rollback from striking weeks later, but it has always waited that long for a silent switch, an alarm is raised after one minute,
and the tenant's other commits wait for it, so it can't be forgotten (`FirstLevelDataTest.aRollbackWaitsForRoomHoweverLongThatTakes`).
