# One tenant's dry runs killed the controllers (A4)

**Found by** the review of `9aeba45`.

**How it showed.** 1,500 dry runs of 60 bytes, each asking to empty a tenant of 100,000 rules, ended two controllers with `OutOfMemoryError`.

**The cause.** A call was charged for its own bytes, but its draft and its answer are as large as the tenant. All were drafted before any was examined.

**The fix.** An owner begins four of a token's dry runs at a time (`DryRuns`). The controller that takes them has four at work (`Gateway`), and
builds a large plan only in a turn of `LargeAnswers`. Without that second bound the differences would pile up there instead.

**The test.** `LargeChangeTest.onlyAFewOfATokensDryRunsHaveADraftAtATime`.
In the case that first showed it no controller ended. 2 of 258 commits of others failed, on three shared cores; why was not looked into.

**The cost.** A token's fifth dry run waits for one of its first four, also if it is another tenant's.

**A second reader** gave one tenant 3,000,000 rules, beside heaps of 4,800 MiB. Its dry runs were refused by the limit on a change. Its diffs had no limit: six at once ended no
controller, but nobody committed for 15 s, on four busy cores. A diff now has the limit of a change, so a larger one must be read in steps (`PoliciesTest`).
