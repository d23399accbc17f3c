# A restore freed what a rollback needed

**Found by** seed 1906 of the simulation, once [late commits no longer ended a rollback](late-commit-ended-the-rollback.md).

**How it showed.** After a restore, another tenant took an attachment that an unconfirmed commit had deleted. The rollback waited for it in vain.

**The cause.** What is reserved is read from the tenant's latest step. A restore renews the tenant by a step that deletes nothing, and keeps its window.

**The fix.** From level 7 that step holds what is reserved. To look further back in the history would have let replicas differ once that was trimmed.

**The test.** `RestoredSourceTest.itKeepsWhatIsReservedForThatOnesRollback`, which failed without the fix.

**The cost.** One more copy of those entries in the history.
