# A commit was begun long after its `timeoutMs` (U2, K24)

**Found by** the review of `9aeba45`.

**How it showed.** A commit with 2 s went to a healthy controller while the others were paused, and got a 503. They woke after 8 s, and committed it.

**The cause.** The time-out started when the deciding thread took the call, and was forwarded as a duration, which the owner started afresh.

**The fix.** The API notes when the request has arrived whole (`Arrival`), and the core counts from then. A forwarded call carries its deadline on the
sender's stopwatch. The owner knows from the quickest clock reading how far its own stopwatch is ahead at most (`PeerStopwatch`), so it never ends a call
early. One that arrives too late gets a 503 that is not recorded, so a live retry of its id is not refused.

At first every call that arrived too late got that 503. Seed 2713 of the simulation then told a commit of 1 ms to try again for ever. So one that has
lost no more than the usual way, 250 ms and the time to read it, is refused as `TIMED_OUT`.

The agreed time was considered, and not used: an owner has none after a pause of a minute, which is when it is needed.

**The test.** `DeadlineTest`.
In the case that first showed it, none of three commits was begun.

**The cost.** Parsing a large request now counts against its time-out. The deadline is a new field, which the release before ignores.

**What is left.** An owner that has yet to hear a clock reading from a restarted sender has only the duration. Time that a request spends in the
socket of a paused controller can't be known there.

**A second reader** sent commits with 1 to 60 ms to an idle cluster, and to the release before, and so also found the endless 503: 30 of 30 with 1 ms. `PeerStopwatch` was only read.
