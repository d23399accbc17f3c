# A rollback to another version passed for a repeat (3-T31)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** During a drain, `rollback --to 2` under the id of an earlier `rollback --to 1` exited with 0, and version 2's block was not there.

**The cause.** The mend that lets a rollback be repeated across a drain took two versions with one network file for the same target.

**The fix.** Their blocks must be equal too, and the target must have no other change (`Drains.differOnlyInPaths`).

**The test.** `ManyTenantsIT.aRollbackToAVersionWithABlockIsNoRepeatOfOneWithout`.

**The cost.** None.
