# A crash lost the last commits from the audit trail (K28)

**Found by** the review of `9aeba45`.

**How it showed.** Commits had been answered, and their entries were not yet in `changes.jsonl`.

**Cause.** Those entries were written every 200 ms, in the background.

**Fix.** A commit or a cancellation that succeeded is answered once its entry is synced. All that come during one sync share the next.

**Tests.** `AuditTrailTest.aCommitsEntryIsWrittenBeforeItsAnswer` fails without the fix.

**Cost.** Each such answer waits for one or two more syncs. What that does to latency and to the rate of commits was not measured.

**Left.** The wait ends after 200 ms, and for a second after that nobody waits. One controller's slow disk [must not stall commits](../../docs/ledger.md#unfit-controllers), and the commit is made by then, so it can't be refused.
Refusals and unknown outcomes don't wait, since many come at their deadline. A call that dies with its controller has no entry. For all of these the ledger has each version's author.

**A second reader** made one controller's `changes.jsonl` a full device, and then a pipe that hangs. All 30 commits succeeded each time, at a median of 180 and 195 ms against 192 ms before, on starved cores.
A disk that is slow but stays under 200 ms was not tried, and by the code it slows every commit.

## A slow disk

The first fix left a commit's answer to go out after 200 ms, with its entry on no disk. It did so at once if the write had failed.

**Fix.** The entry then goes to another controller as well, and the answer waits for either disk. `hitless audit` merges all trails anyway, and shows the two copies as one. If no disk takes it in 5 s, the answer is a 503, and a repeat is entered again.
An administrator's entry goes the same way after 2 s, but that call is always answered, since it may be what deals with the disks.

**Not chosen.** Filling the gap from the ledger at a start: that knows neither the caller's address nor which controller answered. Waiting for the own disk alone would let one disk stall commits.

**Tests.** `AuditTrailTest.whatIsAnsweredWhileTheDiskHangsIsOnAnotherControllers` and `aCommitThatNoDiskHasAnEntryOfIsNotAnswered` fail without it.

**Cost.** One more call between controllers for each commit while a disk is slow, and up to a second for each colleague that doesn't answer. A lone controller that can't write its trail says 503 to commits that it has made.
The call is used at level 4 too, since the release before merely declines it. Beside only such controllers, commits wait for the own disk.

**Left.** Refusals didn't wait, and a call that died with its controller had no entry, [until later](calls-entered-first.md).

**A second reader of that fix** made one controller's file a pipe that hangs, paused a second controller halfway, and then killed all three. All 30 commits succeeded, and were in the trail.
With all three files hanging, [the answer came too late](audit-outlasted-the-deadline.md).
