# A 503 came seconds after `timeoutMs` (U8)

**Found by** the review of `9aeba45`, and after a first fix by the check under load (seed 2902).

**How it showed.** At a controller that was cut off or just starting, a commit with a token from the ledger got its 503 after 5 s, even with `timeoutMs` 9.

**The causes, and the fixes.** Four waits didn't heed the deadline.

| wait | it was | it is |
|---|---|---|
| To confirm a known token | 5 s; after the first fix, a second at least | Until 250 ms past the deadline. That margin lets a hasty repeat get its first outcome |
| To look up an unknown token, before the body is read | 5 s. The time-out only began afterwards, so the commit could also be **begun late** | `HeldCommit` takes in 32 KiB meanwhile, notes when the body was whole, and parses it for `timeoutMs` if the ledger takes over 250 ms |
| For the owner's answer, in `Reception` | Always 2 s past the deadline | 250 ms past it, unless the owner is heard, its queue is short and the ledger answers reads |
| For this controller's own deciding thread | 10 s past the deadline | 0.4 s past it, unless the thread finishes batches |

**The tests.** `UnknownTokenTest`, over HTTP and gRPC; `DeadlineTest`; `LateAnswerTest`.

**The cost.** A refusal that would have come after a handover or an election, up to 2 s late, is now a 503, and a repeat gets the refusal. A stranger's small body
reaches the parser while the ledger is slow. Where every read of the ledger takes over 250 ms, a commit of a few milliseconds with a token from the ledger may get only 503s. No format changed.

**What is left.** `KnownDeadlineBugsTest` shows the first two. The others were [mended later](late-answers-at-the-front.md).

- A refusal must not come before the deadline, and must be recorded before it is given, so it comes one write of the ledger late. A fixed limit would turn a dead switch's
  refusal into a 503 whenever a disk is slow. So that write still gets 2 s. So does a ledger that has only just stopped, until a read has waited 0.4 s.
- A commit that was begun on controllers that then starve is refused as `TIMED_OUT`. Nothing foretells that, and the API says that it is then aborted. No fix was tried.
- A body of over 1 MiB waits for a turn to be parsed, and its `timeoutMs` is not known until then. That was only read, and has no test. So it is with a success that waits for its audit entry, 5 s at most, while all disks are slow.
- **Seeds 2902 and 2903 [still fail](../runs/lab-runs.md#while-late-answers-and-reboots-were-mended)**, on four starved cores, and 2902 has more late answers than it had on five. All were at controllers that had just started. One was a 503 that
  is given as soon as the body is in, so we take the cause to be cold threads that don't get to run. That was not traced further, and only those runs show it.

**A second reader** sent 648 commits of 1 ms to 2 s that needed a dead or paused agent, also with one controller dead, paused or starting. All but three were refused, at most 0.42 s late, and those got a 503 while a controller was starting.
Without a majority each 503 was at most 0.51 s late. Of 1,827 commits, half of them under random pauses, every refusal and every success was the same when repeated, and agreed with the policy.
