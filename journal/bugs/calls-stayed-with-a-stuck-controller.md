# The Java client's calls stayed with a stuck controller

**Found by** `./check` on a busy machine, where `HitlessClientTest.everyCallLeavesAControllerThatFinishesNoneWhileOthersWork` timed out once. The bug is in `9aeba45` too, by reading.

**How it showed.** A controller answers pings and finishes no commit. The others have just become ready again. Over 200 calls wait, and nobody makes a new one. Those beyond the first 200
then waited until their attempts ran out.

**The cause.** Calls move freely once another controller has been steady for 5 s and has just given an outcome. The hedges that could have brought one were all spent before
the 5 s were over, and only a new call earns more. The test's own next call could be caught in the same way.

**The fix.** One small hedge a second needs no budget. Its outcome moves the rest.

**The tests.** `HitlessClientTest.callsLeaveAStuckControllerThoughNoNewCallIsMade`, which timed out without the fix, and a case in `HedgeBudgetTest`. The test that failed is unchanged.

**What it cost.** A slow cluster gets up to one more call a second from each client.

**A second reader** read the change and its tests, and ran nothing. The free hedge is only for small calls, so large ones that are alone at a stuck controller still depend on the budget.
