# A restart erased the alarm that a tenant could not be rolled back (3-T62)

**Found by** a model reading the upgrade. It was not run on real processes.

**How it would show.** An automatic rollback is given up, and its owner is upgraded. `cluster status` then shows nothing, and the unconfirmed commit stays in force.

**The cause.** Alarms are in one controller's memory. Those about a lasting condition are raised again by the next owner, but nothing in the ledger told of this one.

**The fix,** from format level 9. `AbandonedRollbacks` keeps the latest 100 such tenants, each until its next commit, and every controller's status names them.

**The test.** `FirstLevelDataTest.theLedgerRemembersThatUntilTheTenantsNextCommit`.
