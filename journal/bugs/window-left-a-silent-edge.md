# A commit with a confirm window left a silent edge, and was never rolled back (AB2)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** A tenant was deleted with a window of 5 s while one leaf's agent was paused. Forty seconds later the rollback still waited for that leaf, and the healthy leaves were cut off.

**The cause.** `NeededSwitches` dropped every switch that the tenant leaves altogether, before it asked about the way back.

**The fix.** With a window, an edge that the tenant leaves stays among the concerned. It may then lag like any other, if it is known to hold what the rollback needs.

**The tests.** `WayBackTest.aDeletionWithAWindowLeavesNoSilentEdgeThatItsRollbackWouldWaitFor`.

**The cost.** Such a commit may be refused as `SWITCH_UNREACHABLE`. Without a window it goes through as before.
