# `SWITCH_UNREACHABLE` named switches that were well (U5)

**Found by** the review of `9aeba45`.

**How it showed.** Under load, commits that had run out of time for other reasons were refused for leaves that had answered.

**The cause.** What a commit had last waited for was never wiped, and was given as the reason at its deadline. A wait of a millisecond for an
echo counted too.

**The fix.** It is wiped when the commit goes ahead. At the deadline only those switches are named that are still silent, and if none is, the
reason is `TIMED_OUT`. An echo [is no obstacle](echo-counts-as-blocked.md) until it is overdue.

**The test.** `SilentSwitchTest.aSwitchThatHasOnlyJustBeenAskedIsNotCalledUnreachable` and `aSwitchThatCameBackIsNotBlamedForACommitThatRanOutOfTimeBehindAnother`.

**The cost.** None that is known.

**A second reader** read the change and ran its tests, and found nothing. In one rerun of the load that had shown 17 such refusals, none named a switch that was well.
That run still failed on late answers, late refills and commits that timed out on starved controllers (U7, U8).
