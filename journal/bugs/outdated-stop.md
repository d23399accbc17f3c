# A witness vouched for a stop that was out of date (K1, K21)

**Found by** the review of `9aeba45`.

**How it showed.** b stopped cleanly, with a as its [witness](../decisions/clean-stop.md). While a was paused, b was forced up beside c, and a deny was
committed. b and c died, and only b lost its disk. a woke and vouched for the old stop, so a and b started without the deny. A change of
voters and its undoing could outdate a stop in the same way.

**Cause.** The witness was trusted to see every later start of the member. A forced start is one that it doesn't see. Afterwards neither
the witness nor the empty disk knows anything that they would not know after a plain restart.

**Fix.** Clean stops are gone. Every start needs a running majority of the others, or all voters, or an operator. A lease on the stop would
have kept them, but only by trusting clocks with an acknowledged commit, and by making every forced start outwait it. It was not built.

A roll call still names the asker and its start, so that a witness of the first release uses up a stop that it holds. This release
ignores such a stop, and refuses a notice of one, which that release takes as having found no witness.

**Test.** `ForceStartTest.nobodyVouchesForAStopThatAForcedStartHasOutdated`, which failed before the fix: the member served. In the review's
script, on real processes, it now waits at the gate for the voter that holds the commit.

**Cost.** With one machine of three gone, the other two can no longer be restarted in turn. Commits stop until the third is back or the start
is forced. An upgrade waits until all are ready before each controller but the first, so the lab's is touched only if its first
restart falls into another controller's absence. Commits then wait for that one, as they did whenever the absent one was the witness.

**A second reader** read the gate without its clean stops, and the changed tests, and found nothing.
