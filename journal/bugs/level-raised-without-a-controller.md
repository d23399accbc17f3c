# The format level was raised while a controller was on its way back

**Found by** a tester.

**How it showed.** c3 was stopped, to go back a release. `raise-level` succeeded, though the runbook says that it is refused, and c3 could not start again.

**The cause.** Only agents had to be present. A controller counted with the level that it last joined with.

**The fix.** Every member must answer a roll call with this controller's release, unless the level is being raised again after a restore.

**The test.** `MembershipApiTest.formatLevelDoesNotRiseWhileAControllerIsAbsent`.

**The cost.** A dead controller must be removed first.
