# `cluster upgrade --all` skipped a paused controller, and reported success (3-O9)

**Found by** a model testing the operator's tools.

**How it showed.** A follower was paused as the command began. The other two were restarted, and it said that all run the release.

**The cause.** What was due was fixed at the first look, without the nodes that didn't answer. A resumed run also overwrote the list with only what it had commands for.

**The fix.** A controller becomes due when it is first heard. `UpgradeNotes` keeps unheard nodes by name, a resumed run keeps what it leaves out, and the last line names what is left.

**The test.** `RollingUpgradeTest.aControllerThatIsPausedAtTheStartIsRestartedToo` and `whatAResumedRunLeavesOutIsNamedAndStaysDue`.

**The cost.** None.
