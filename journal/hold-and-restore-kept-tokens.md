# `cluster hold` and a restore revoked no token

**Found by** a tester, in [the fix of K11](restore-revived-tokens.md).

**How it showed.** All controllers came back from old disks while the agents were down. The operator held the cluster and confirmed a restore, which is the documented remedy. It said that it revoked
the tokens, and revoked none. An admin token that had been revoked since made a new one.

**The cause.** Tokens were listed only if the ledger itself suspected a loss. Here only the operator did.

**The fix.** Every confirmation revokes the tokens that it is not told to keep, and only the first admin token may confirm.

**The test.** `LostRevocationTest.aRestoreAfterAnOperatorsHoldRevokesTokensToo`, which failed without it.

**What it cost.** Another admin's token can no longer confirm a restore after `cluster hold`. Tokens still work during such a hold, since nothing shows the loss: see K11 in the README.
