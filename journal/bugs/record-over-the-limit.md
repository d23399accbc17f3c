# One deletion stopped controller after controller (3-L2)

**Found by** a model testing the ledger.

**How it showed.** Deleting a tenant of 320,000 IPv6 rules made a record of 69 MB. Its owner exited, the call was passed to the next owner, and that exited too.

**The cause.** Changes were bounded by their entries, at 24 bytes each. Since level 6 an entry can take ten times that, and nothing measured bytes before the log's limit of 64 MiB.

**The fix.** A request's change, the exact edits that it comes to, and a fabric's patch may each take 56 MiB, and are otherwise refused. A change that would not fit beside its wave and that record's refusals
waits for the next record. The bound on one slice, which must fit a message to its agent, counts bytes too, and so do the budgets of drafts and cached tenants.

A model reading the fix saw that it would refuse the rollback of a larger change that the release before had taken. So an automatic rollback may take 63 MiB.

**What we didn't do.** The log still stops its process at a record over the limit: dropping it there would leave its tenant hanging unseen. A token's bound on disk space still takes 24 bytes for each entry
of a present policy, beside the true size of its history.

**The tests.** `WideChangeTest.aDeletionThatNoRecordCouldHoldIsRefusedBelowLevel13` and `LargeChangeTest.soIsOneWithFewerEntriesThatAreLarger`, which failed without the fix.

**The cost.** A change of 56 to 64 MiB used to commit, and must now be split. So must the deletion of such a tenant. A changed slice with wide rules is read once more.
