# A token ended the hold, and made one that outlived the restore (T2)

**Found by** a tester.

**How it showed.** While `restore --confirm` waited for its echoes, an admin token resumed the cluster, made another token and held the cluster again. The new token worked after the restore.

**The cause.** The confirmation listed the tokens to revoke once, at its start.

**The fix.** It now names those to keep. `Administrator` revokes any other until none is left, and the acceptance applies only at the revision at which none was. That takes no new record, so it holds at level 4 too.
A call that makes a token is also refused if its own token is gone when its record is proposed. Otherwise one that was let in just before could land just after.

**Not chosen.** Letting only the first admin token end a hold. That token may have been deleted, and a call that was under way would still get through.

**The tests.** `LostRevocationTest.aTokenCannotEndAHoldToMakeOneThatOutlivesTheRestore` and `TokenMakerTest`, which failed without it.

**What it cost.** A token that the first admin makes during the confirmation is revoked too. The answer lists only those that were there when it began.
Tokens are kept by name, so look at who made one, and when, before you keep it.

**A second reader** had a token resume, make another and hold again during a confirmation, three times on real processes. All its calls succeeded, and no token was left afterwards. That was at level 5 only.
