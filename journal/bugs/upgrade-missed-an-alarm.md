# `cluster upgrade` went on past a new alarm (3-T38)

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** An automatic rollback became overdue during an upgrade, which went on restarting agents and exited with 0.

**The cause.** Only the tenant's owner has that alarm, and the command asked one controller.

**The fix.** It asks every controller whose address it is given, and compares each answer with that controller's first.

**The test.** `RollingUpgradeTest.soItIsWithAlarmsThatOnlyAnotherControllerHas`.

**The cost.** One more call to each controller at every look.
