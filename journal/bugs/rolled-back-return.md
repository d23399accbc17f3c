# A deleted tenant whose return was rolled back stayed listed (3-T36)

**Found by** two models, testing the clients and the core, at `6a131e5b`.

**How it showed.** A deleted tenant came back with a confirm window. After the automatic rollback it was empty, but listed, and counted for its token.

**The cause.** A rollback brought back a version's policy and source, but not that it was deleted.

**The fix.** Any rollback to a deleted version is recorded as a deletion. Replicas of level 6 read that record alike, so it needs no level.

**The test.** `ManyTenantsIT.aTenantWhoseReturnIsRolledBackIsDeletedAgain`.

**The cost.** A rollback reads the history back to the last commit before its target that did anything.
