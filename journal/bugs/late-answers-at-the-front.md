# Answers were late at the API's front (U8)

**Found by** the review of `9aeba45`, and the check under load. This is what [the first fixes](token-check-outlasts-the-call.md) left.

| how it showed | the cause | the fix |
|---|---|---|
| The first commit at a new controller, with a `timeoutMs` of 100, was answered after 0.6 to 1.6 s, six times of six, on three busy cores | Its threads were loading the HTTP server's, the JSON reader's and the audit trail's classes. The API's timers end its waits for the core, and nothing ends that. The rehearsal uses only gRPC, comes after the port has opened, and is often skipped | `FrontRehearsal` sends three commits through a throw-away API before the real port opens, whatever `--warm-up-ms` says. In six starts the slowest answer took 0.21 s |
| A body of over 1 MiB waited 30 s for its turn to be read. So did a compressed one, and a dry run's large plan | Its `timeoutMs` is in the body | If the turn doesn't come at once, the body is skimmed for that one field. A compressed one is not, since unpacking is what the turns ration, and gets the shortest wait |
| A success waited 1.7 s past its deadline for its audit entry | Colleagues were asked in turn | [All at once, for 0.4 s](audit-outlasted-the-deadline.md#a-shorter-wait) |

**The tests.** `FrontDeadlineTest`, whose tests of turns and disks fail without the fixes; `ControllerProcessIT.theCodeThatReadsACommitIsLoadedBeforeOneComes`. The plan's wait has no test.

**What it cost.** A controller's port opens later. Its first commit succeeded 11.1 to 13.4 s after its start, against 9.9 to 13.3 s, in three starts of each.
A compressed commit gets a 503 if its token is having two other large ones read for over 250 ms.

**What failed.** The rehearsal's client first read its answers to the end of the connection, which the server closes after 3 s. That made each start 6 s longer.

## What is left

- **A refusal comes one write of the ledger after the deadline. No fix is possible.** Take two runs that are alike until just before the deadline, when in one the dead switch returns. That commit must succeed
  (`DeadlineTest.aCommitSucceedsIfItsSwitchReturnsJustBeforeTheDeadline`), so in neither may a refusal have been recorded by then. Nor can one be answered unrecorded, since a repeat at the next owner could commit.
  A record made ahead, "refused unless this owner says otherwise", would refuse what a successor could have committed, and is no help to a time-out shorter than a write. All that could be punctual is a 503,
  which tells the client less, and would replace a dead switch's name whenever a disk is slow. `KnownDeadlineBugsTest` shows it.
- **A commit that was let in can time out if the controllers then starve.** Nothing foretells that. The same test class shows it.
- **The reading of a huge body is not cut off.** With a 503 in its place, a commit whose time-out is shorter than its reading would be told to try again for ever. It gets a recorded `TIMED_OUT`, late.
  `FrontDeadlineTest.readingAHugeBodyEndsAtItsDeadline` is expected to fail.
- **A controller that starts on starved cores is still late.** [Seed 2902 fails again](../runs/lab-runs.md#while-the-audit-trail-and-the-apis-front-were-mended), with six calls that got no answer. The two that it printed were at a controller
  that was ending a start of 80 s. That was not traced. The timers that end a call run on its own thread, so one that doesn't get on is late: `aCommitIsAnsweredByItsDeadlineThoughItsOwnThreadDoesNotGetOn` is expected to fail.

**A timer on the connection's thread was tried** for the last two. It skimmed `timeoutMs`, and ended the call with a 503 at 0.6 s past it. That mends the test of the stuck thread. A controller that had just started then shared one core, at a low priority, with busy loops.
All commits had a `timeoutMs` of 200, in one run each:

| | without the timer | with it |
|---|---|---|
| Eight small commits | up to 1.7 s late | up to 1.0 s late |
| One of 200,000 rules, sent three times | 503, `TIMED_OUT`, `TIMED_OUT`, 2.0 to 5.2 s late | 503 each time, 1.4 to 1.5 s late |

So the answers were still late, since that thread starves too, and the huge commit never learnt its outcome. The timer also cuts off the 2 s that a refusal gets to be recorded. It was not kept.

**A second reader** read the change, and tried no large body. With all three controllers' `begun.jsonl` hanging, commits with a `timeoutMs` of 2,000 got their 503 within 2.5 s.
