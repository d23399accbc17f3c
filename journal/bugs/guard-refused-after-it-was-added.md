# `guard add` said that nothing had changed, for a guard that it had added (3-T7)

**Found by** a model testing the operator's tools.

**How it showed.** A guard expired while the command waited for a silent switch. It exited with 3.

**The cause.** A failure of the wait was passed on as if it were the change's.

**The fix.** It exits with 6, and says that the change is recorded.

**The test.** `AnswersAfterAChangeTest.aGuardThatEndsDuringTheWaitWasNotRefused`.

**The cost.** None.
