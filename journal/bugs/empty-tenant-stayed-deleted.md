# The rollback of an empty tenant's deletion left it deleted (3-T61)

**Found by** a model reading [the fix of 3-T36](rolled-back-return.md), and shown in the controller's core.

**How it showed.** A tenant with no rules was deleted with a confirm window. After the rollback it was still not listed.

**The cause.** A commit that changes nothing leaves a tenant deleted, as a confirmation must. That rollback looked like one.

**The fix,** from format level 9. A rollback to a version at which the tenant existed says so in its step, whether it is automatic or not.

**The test.** `RollbackTest.anEmptyTenantWhoseDeletionIsNotConfirmedComesBack`.

**A gap,** found by a model testing the operator's tools: `hitless rollback` without `--to` passed over a deletion that changed no policy, and exited with 1. It now goes back to such a tenant's oldest version (`ManyTenantsIT.aDeletedTenantThatWasEmptyIsRolledBackToo`).
The version before would not do, since a repeated deletion makes a version too. The next model found that this rollback could not be repeated by its id, which it now can.
