# A refused first commit used up one of its token's tenants (3-T37)

**Found by** a model testing the core, at `6a131e5b`.

**How it showed.** A new tenant's commit was refused for a silent switch. The tenant was in no list and couldn't be deleted, yet the token's next tenant got `QUOTA`.

**The cause.** A tenant is charged when its first wave begins, so that waves which race can't pass the bound. Nothing took that back at an abort, or at a restore.

**The fix.** From level 8, a tenant whose first wave is aborted or doesn't begin counts as deleted. A model testing that found that the name stayed charged to the first token, whose bound then refused it to others. It now passes to whoever begins its next wave.

**The test.** `TokenUseTest.aTenantWhoseFirstWaveFailsCountsOnlyOnceItIsMade` and `TokenBoundsTest.aTenantWhoseFirstCommitFailedIsChargedToWhoeverMakesIt`.

**The cost.** None. A tenant that was refused before the raise still counts, until it is made and deleted.
