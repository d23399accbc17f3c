# Giving up lost commits skipped no versions (K23)

**Found by** the review of `9aeba45`.

**How it showed.** One or two switches that show lost commits are quarantined with no hold. Commits went on, before and after
`switch release --overwrite`, under the lost versions, so a `baseVersion` could name another policy.

**Cause.** Only a restore skipped.

**Fix.** The quarantine itself skips, since at the release it would be too late: to 10,000 past the highest version in the ledger or in that
switch's tables. A wave that was planned before the skip doesn't begin, and is planned again. This begins at format level 5.

**Test.** `OldDisksTest.noVersionIsUsedAgainOnceOneSwitchHasShownTheLoss`, which failed before the fix.

**Cost.** One agent that lies about its mark makes every tenant's next version jump, once for each quarantine and by ten million at most.

**A second reader** got a lost version out again in two ways, with the witness heard. A wave that was open at the skip still committed; it is now aborted and begun
again. And the skip went by the tenants' versions alone, so it added nothing to an earlier skip that no tenant had used yet. Each has a case in `OldDisksTest` that failed before.
