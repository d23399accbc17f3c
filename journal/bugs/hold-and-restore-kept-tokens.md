# `cluster hold` and a restore revoked no token

**Found by** a tester, in [the fix of K11](restore-revived-tokens.md).

**How it showed.** All controllers came back from old disks while the agents were down. The operator held the cluster and confirmed a restore, which is the documented remedy. It said that it revoked
the tokens, and revoked none. An admin token that had been revoked since made a new one.

**The cause.** Tokens were listed only if the ledger itself suspected a loss. Here only the operator did.

**The fix.** Every confirmation revokes the tokens that it is not told to keep, and only the first admin token may confirm.

**The test.** `LostRevocationTest.aRestoreAfterAnOperatorsHoldRevokesTokensToo`, which failed without it.

**What it cost.** Another admin's token can no longer confirm a restore after `cluster hold`. Tokens still work during such a hold, since nothing shows the loss: see K11 in the README.

**A second reader** reran the tester's case, and the revoked token got a 401. But the tokens are listed once, and a holder who went on making admin tokens kept two that were made during the confirmation.
Now only the first admin token makes tokens during a hold (`LostRevocationTest.duringAHoldOnlyTheFirstAdminTokenMakesTokens`, which failed before), and that holder kept none of 31.
Any admin token can still end an operator's hold, and make tokens then, so check `token list` afterwards.

**A third reader** saw the 403 on real processes, and also that limit: a token that ended the hold, made another and held the cluster again during the confirmation kept the new one, [three times of three](../runs/lab-runs.md#after-the-last-fixes).
That was T2, and [is fixed](token-outlived-a-restore.md).
