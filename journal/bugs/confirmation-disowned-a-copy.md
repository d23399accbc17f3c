# After `confirm`, the next edit of the same copy was refused (3-T32)

**Found by** two models, testing the clients and the core, at `6a131e5b`.

**How it showed.** A copy was applied with a confirm window, confirmed, edited and applied again. That was refused, as if another file had been applied.

**The cause.** `confirm` read the tenant's source and committed it again. Since the fix of 3-A9, a source is read without its copy's mark.

**The fix.** `confirm` sends no source. The last file stays in place, as it does after any other change.

**The test.** `ManyTenantsIT.aCopyCanBeEditedAgainAfterItsConfirmation`.

**The cost.** The version that `confirm` makes has no `source` of its own.
