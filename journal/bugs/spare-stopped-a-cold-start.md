# A spare stopped the start after a loss of power (LG1, LG4, LG5)

**Found by** a tester, on release 0.9.0.

**How it showed.** Three voters ran on whole disks and took no commit. They waited for the voter that the spare had replaced (LG1), or for a spare that was down (LG4).
With one voter's disk empty, and one uncommitted entry at the spare, they asked for its folder to be copied by hand (LG5).

**The cause.** The gate's rules for listeners and old lists assumed an operator who is present at each change of members, and listeners that are rare.

**The fix.** A machine's note of the members now has their roles, and says whether it is the latest that its member acknowledged. A change needs a majority, so if the voters without such a note are no majority, and no note is later than the best log,
nothing has changed. Those that the best log has as removed or as listeners are then not awaited (`KnownVoters`). Entries that only a listener has are fetched by the voters (`LogFetcher`). [The decision](../decisions/spare-without-weakness.md) has the options.

**The tests.** `ReplacementTest`: `aColdStartDoesNotWaitForTheVoterThatWasReplaced`, `norForAListener` and `entriesThatOnlyTheListenerHasAreFetchedFromIt`. `unlessTheMachinesKnowThatItHasBecomeAVoterSinceTheseDisks` shows that old folders still wait.

**What it cost.** If most machines are put back whole, with their notes, to a time when a later voter was a listener, and that one is silent, they now start without it. The agents' marks then hold the cluster, as for a voter that they never knew.
