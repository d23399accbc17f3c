# An unconfirmed deletion was never rolled back (3-D2)

**Found by** a model looking for lost data.

**How it showed.** A tenant had been given port ranges in two commits. `delete --confirm-within 3s` was accepted, and its rollback given up: it would make over a million flow entries. `hitless rollback` was refused too.

**The cause.** That limit counts only what a change puts, so a deletion passed whose inverse could not.

**The fix.** A return to a policy of the history is spared it. Refusing the deletion would have left the manual rollback broken. An automatic rollback's 10 s also no longer run while a worker drafts it, or a large one
would be begun again for ever.

**The tests.** `WideChangeTest.anUnconfirmedDeletionIsRolledBackHoweverManyFlowEntriesThatMakes` and `RollbackTest.aRollbackMayTakeAsLongAsItsWorkerNeeds`, which failed without the fix.

**The cost.** One rollback can take a worker as long as all the commits that it brings back did.
