# A refilled founder elected itself, and a name that returned exited (L2, L9)

**Found by** the review of `9aeba45`.

**How it showed.** A cluster grew from one controller to three, and the founder's disk was replaced. The leader died while it copied the log. It
elected itself, served an old version and accepted a revoked token. A name that was removed and added again as a listener exited at the leader's next pause.

**The cause.** A member that copies the log passes through every list of members. Ratis elects a lone voter, and shuts down a member that its
list lacks, without a call that the gate could refuse. And once the others were silent, the gate took the voters from the member's own part of the log.

**The fix.** `Candidacy` holds Ratis's elections while the list changes, while the member is no voter, and for a lone voter until the gate backs
it. That includes one that is half way through adding the second, which Ratis also elects with no votes. A voter stops as removed only on a
leader's word. `KnownVoters` gives the gate the voters of the best log that the member has heard of since it started.

With the gate in charge of a lone voter, one whose `--member` list names its listener can start again. It waits for the listener's answer, because
its disk may be from before that listener's promotion.

**What we didn't do.** Stopping the process when such a member leads is too late: the higher term is on its disk. Holding the election alone
leaves the gate to open a cold start of one.

**The tests.** `OutdatedMembersTest.aRefilledFounderDoesNotElectItselfOnTheFirstPartOfTheLog`, `aNameThatReturnsAsAListenerOutlastsTheLeadersSilence`
and `aLoneVoterRestartsOnceItsListenerHasAnswered`. Each failed without the fix. Afterwards the review's cases on real processes
were run again: the founder came back with the acknowledged commit, with and without a paused third controller, and the name that returned ran on.

**The cost.** One more thread. A removed voter that reaches no leader runs on. A founder that is restarted while it has only the part of the log
from when it was alone is still refused, and must be emptied again.

**A second reader** ran both cases of the founder again on real processes, and the cluster came back with the commit. Reading `Candidacy` found no way to stand or stop on an old list.
With no election held at all, the random test failed at its first `add`. Changes of members beside the release before were not tried.
