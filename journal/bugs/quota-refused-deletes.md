# At its bound on disk space, a token could delete nothing (3-T17)

**Found by** a model checking the promises.

**How it showed.** At `--max-token-bytes`, deleting a rule or a tenant got `QUOTA`. Only an administrator could remove an allow.

**The cause.** That bound looked only at the use before a change, whatever the change was.

**The fix.** From level 7 a change passes that takes something away and puts nothing.

**What is left.** The commit that reaches the bound is still not counted beforehand, so a token can exceed it by one wave. Deletes add to the history too, within each tenant's own bound on that.

**The test.** `TokenUseTest.theyStopNoDeletionOfARuleOrATenant`, which failed without the fix.

**The cost.** None below the bound.
