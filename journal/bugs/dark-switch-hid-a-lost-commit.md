# A dark switch hid a lost commit, and a mute one kept a site empty (11-N1, 11-N21)

**Found by** a tester, on release 0.9.0.

**How it showed.** A block on one leaf was answered as version 2. The controllers rebooted on older copies of their folders, and that leaf stayed dark. The hold ended by itself with no alarm, and another commit became version 2.
In another run a site lost its power and one leaf's agent stayed down. No other switch was refilled until an operator evicted it.

**The cause.** Only a commit's own switches knew of it. So each of them had to be heard, and going on without one was a guess.

**The fix.** All agents are told of the newest mark in turn (`RecentMark`, `MarkSpreader`), which works at level 12 too. From level 13 the hold gives up silent switches when waiting costs more (`SilentFew`),
and leaves an alarm for each that it has not heard. [The decision](../decisions/recent-marks.md) says when it skips versions.

**The tests.** In `UnprovenStartTest`: `anyAgentShowsALostCommitWhoseOwnSwitchIsSilent`, `anEndWithoutASwitchOrAWitnessSkipsItsVersionsAndHasAnAlarmUntilItIsBack` and `oneMuteSwitchDoesNotKeepTheBlankOnesEmpty`.
On real processes the first case now stays held, and in the second the packets passed 21 s after the controllers answered. `OldDisksTest.agentsAreToldOfNoCommitThatEveryEdgeHas` asserted the cause, and is gone.

**What it cost.** Up to 80 small messages a second from each controller while commits are made, and at most one synced file in 30 s at each agent. The record that ends the hold has two new fields.

**What is left.** If every agent that is heard has missed every lost commit, the controllers see exactly what they see after an ordinary loss of power beside a dark switch. So only a skip of versions at each such start, or a switch's disk on the path of every commit, would end it.
The first breaks the promise of gapless versions, and the second only moves the gap to that switch. `aVersionThatOnlyASilentSwitchHasHeardOfIsNotGivenOutAgain` is expected to fail.
