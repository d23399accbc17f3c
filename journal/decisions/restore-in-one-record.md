# A restore is one record, and asks which links are open (U9)
<!-- topic: The ledger -->

**The problem.** `restore --confirm` revoked the tokens [one by one](../bugs/restore-refused-half-way.md) and then accepted the ledger, so a refusal could come after tokens were gone, and [a hold](../bugs/hold-in-a-restore.md) could succeed in between.
It also [took a link for closed](../bugs/restore-closed-open-links.md) if its agent had been surveyed since its hello.

**The fix.** From format level 6 the record that accepts the ledger revokes the tokens too. Below it the old steps stay, because a replica of the release before would keep the tokens. The notes of the receipts that will be owed are still written first. They revoke nothing.

For the links there were two options. Ending the streams brings fresh hellos from agents of any release, but a confirmation that comes while they redial is refused or goes on without them. So the neighbours of quarantined switches are sent an echo instead, whose answer names the open links.
One that takes over 2 s, or is of the release before, counts as closed, as it did.

**Tests.** `RestoreTokensTest`, which also has `DistrustTest`'s refusal half way, now at level 5. `RestoredLinksTest.aRestoreClosesNoLinkThatTheHoldCameJustInTimeFor` is no longer expected to fail.
