# A rollback that a switch declined was given up

**Found by** a tester, by reading. It was then shown in the core, and not on real processes.

**How it showed.** A switch declined an automatic rollback for lack of room. The rollback made way for another commit, which failed, and the unconfirmed policy then stayed for good, with an alarm.

**The cause.** The attempt was refused as `TABLE_FULL`, which ends a rollback. Left alone, the same attempt would have waited.

**The fix.** A switch's decline ends such an attempt as `TIMED_OUT`, so the next one follows.

**The test.** `RollbackTest.aRollbackThatASwitchDeclinesIsNotGivenUpForACommitThatFails` fails without it. **The cost.** None.
