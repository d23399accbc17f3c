# Revocations that got no receipt (K11)

**Found by** a tester of [the receipts](receipts-of-revocations.md): the first in a run, the second by reading.

**How it showed.** A token's revocation that had got a 503 was `not found` when repeated under a new request id. That looks like success, and old disks would have brought the token back.
And an agent that had 256 receipts of a higher epoch, from another cluster or a thief, stored no new one.

**Cause.** The revocation deleted what its receipt must name. And agents took a receipt's mark for its age.

**Fix.** From level 5 the ledger notes the token before it revokes it, and drops the note once an agent has the receipt. A repeat that finds the note hands the receipt out, at any controller and after any restart.
Agents number the receipts as they come, and drop the first.

**Tests.** `LostRevocationTest.aRevocationThatIsRepeatedUnderANewRequestIdGetsItsReceipt` and `StolenControllerTest.theReceiptsOfAnotherClusterMakeWayForNewOnesWhateverTheirEpoch`. Both fail without it.

**Cost.** Two more records for each token that is revoked. Two administrators who revoke one token at once may both succeed.
A revocation that got a 503 and is never repeated still has no receipt, and its note stays.

## The tokens that a restore revokes

Another tester saw that these had no receipt, and worked again after a second restore with `--keep-all-tokens`. The confirmation now offers receipts, and waits up to 2 s for them: `whatOneRestoreHasRevokedStaysSoAfterTheNext`.
So a second restore of one backup can't keep a token that the first has revoked.

**What is left.** It succeeds without them, since a restore must work while the agents are down, and `soDoesWhatItHasRevokedWithNoAgentInReach` is expected to fail. It offers 64 at most, lest they push out all others.

**A second reader** repeated revocations that had got a 503, after a restart of all controllers, and raced six of one token: each got its receipt. Of 94 tokens that a restore revoked, 64 stayed revoked after the next, all administrators among them. But when the confirming controller was killed half way, the repeat gave no receipts for the 5 tokens that were gone by then, and those worked again after the next restore.

## A confirmation that was broken off

That reader's find came of looking only at which tokens vanished during one attempt. A confirmation now notes the tokens first, as a single revocation does, and what is owed is offered once the ledger is accepted.
`aRepeatedConfirmationGivesTheReceiptsThatTheFirstCouldNot` fails without it. It costs up to 128 more records for each confirmation.

**A second reader** killed the confirming controller half way, and repeated the call under its own id and under a new one. Of the 17 and 18 tokens that were gone by then, none worked after the next restore. Kept tokens stayed, and level 4 was as before.
But in that first form every attempt offered 64, even one that failed. With 4,006 tokens and no fault, a confirmation took six attempts, since each ends after 10 s. Their receipts pushed out all others,
and an administrator's token that had been revoked by name worked again after the next restore. Before this fix, the same backup left 65 receipts after fourteen attempts.
All attempts now share the 64, and `allAttemptsAtAConfirmationTogetherOweNoMoreThan64Receipts` fails without that. So a confirmation that is broken off and never repeated gives none.

That mend caused two more bugs, which a third tester found. What an earlier restore still owed used up the 64, so that administrators got none. And a repeat under a new request id was refused, and offered nothing.
Administrators now go first among all that is owed, and any confirmation offers it once the ledger is accepted. `whatAnEarlierRestoreStillOwesKeepsNoAdministratorFromItsReceipt` and `soDoesOneUnderANewRequestIdThoughItIsRefused` failed without that.

**A second reader** of that budget ran the 4,006 tokens again. Six attempts left 65 receipts, and no revoked administrator worked after the next restore. But it opened two gaps, each shown twice, and neither on the commit before:

- The notes of an earlier restore count against it. After one that revoked 70 viewers with the agents down, the next gave all its receipts to those, and none to the three administrators that it revoked.
- The confirming controller was killed just as the ledger was accepted. A repeat under a new request id was refused, since nothing was held, and offered nothing. One under the same id gave all six receipts.

In both, the tokens worked again after a further restore with `--keep-all-tokens`.
