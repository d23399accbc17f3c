# A voter that missed a change of members refused the only candidate (L6, L7)

**Found by** the review of `9aeba45`.

**How it showed.** c3 was away while c2 was replaced by c4, and then c1 was lost. c3 and c4 elected nobody, even by force. Likewise a newcomer
that restarted in the middle of its promotion refused all ballots, and three voters of four committed nothing.

**The cause.** Ratis refuses a candidate that its own list lacks, and doesn't begin to run if the list lacks the member itself.

**The fix.** Every member runs as a follower in Ratis from its start, listeners too, and `Candidacy` keeps those that don't vote from standing.
`UnlistedVote` answers whenever the list lacks either side. It refuses a stranger while it hears a leader, so a removed member raises no term.

A voter that is being removed can't stand in Ratis. If it alone had the entry that removes it when the leader died, the others needed its vote and
never got it. So the `Replicator` sends it no entry from there on that a voter which stays still lacks. It may then never get that entry, so a
voter that hears no leader asks whether it was removed.

**The tests.** `OutdatedMembersTest.aVoterThatMissedAChangeVotesForTheNewcomer` and `aNewcomerThatRestartsInItsPromotionStillVotes`. Both timed out
without the fix, and so did `aVoterThatIsBeingRemovedNeverHasTheOnlyLogThatCouldWin` and `aVoterThatMissedItsRemovalStops`.

On real processes, c3 and c4 now elect a leader.

**The cost.** None that we know of.

**A second reader** read `UnlistedVote` and the rule for a voter that is being removed, for two votes in a term and for a change that can never commit, and found neither. The tests passed on busy cores.
