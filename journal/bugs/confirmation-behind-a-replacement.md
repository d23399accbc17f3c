# A confirmation waited behind a blocked replacement

**Found by** a tester.

**How it showed.** A `replace` waited for a silent switch. `hitless confirm --timeout 60s`, sent early in a window of 10 s, waited behind it, and the rollback came first.

**The cause.** A commit waits half of its time before it passes a `replace`, and so did the empty one that confirms.

**The fix.** A confirmation passes at once. **The test.** `RollbackTest.aConfirmationDoesNotWaitBehindAReplacementThatIsBlocked` fails without it.

**The cost.** A waiting commit that names its `baseVersion` is refused sooner.

**A second reader** sent 24 confirmations beside such a `replace` on real processes, early in the window and around its end. Each one that succeeded was kept, and none that is known to have been in time was lost.
The automatic rollback still waits behind the `replace`, and had not come 3 s after its window. A late confirmation waited for the silent switch if the rollback needed that too, and then got `CONFLICT`.

**The rollback itself (T6)** waited half of its 10 s there. It replaces the whole policy, so it waited so behind any commit that was held back. Now it passes them at once.
Such a commit then means what it did after those 5 s: a `replace` is the whole next policy, other changes apply to the old policy, and one that names its `baseVersion` is refused.
`aRollbackDoesNotWaitBehindAReplacementThatIsBlocked` and `aBlockedCommitThatNamesTheUnconfirmedVersionIsRefusedOnceThatIsRolledBack` fail without that.
The cost: a commit that was sent in time, and is unblocked within 5 s after the window, no longer confirms.

**A second reader** of that fix ended a window of 2 s beside a blocked `replace`, a blocked change and one with a `baseVersion`, on real processes. Each was rolled back after 2.1 s, and the blocked commits then did what is said above.
