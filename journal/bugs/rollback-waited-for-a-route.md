# An automatic rollback waited for a route to a dead leaf

**Found by** a model that read the rollouts of `9af0c8e3`.

**How it showed.** An unconfirmed commit removed a rule towards a leaf. That leaf died, and the sending leaf rebooted, so it got no route there. The rollback was then declined for as long as the dead leaf was away,
and the unconfirmed policy stayed in force everywhere.

**The cause.** An agent declines a prepare that begins to send towards a switch without a route, and could not tell a rollback's from any other.

**The fix.** The write says so, and the agent takes it. Those packets are dropped, as they would be with a route.

**The test.** `InstalledRoutesTest.anAutomaticRollbackWaitsForNoRoute`.

**The cost.** None.
