# A restore lowered the format level, and opened closed links

**Found by** testers, by reading.

**How it showed.** In tests, a ledger from level 4 was accepted under a switch that had been written at level 5, and a restore at level 4 trusted a switch whose neighbour had closed its link.
At the lower level agents aren't asked for lost revocations, and nothing keeps the release before off tables that it takes for damaged.

**The cause.** The level is in the ledger, and went back with it. The check of closed links shared a condition with one that does need level 5.

**The fix.** A mark's [seal](false-marks.md) can be checked at any level, and only level 5 makes one. While a switch shows such a mark, the plan warns and the confirmation is refused until `cluster raise-level`.
That doesn't wait for absent agents then, since they were checked the first time. Links that the lost history closed stay closed at any level.

**Not chosen.** Raising it unasked, since that can't be undone. To go back to the release before by a restore, run that release.

**The tests.** `RestoredLevelTest.theRestoreWaitsUntilTheLevelIsRaisedAgain` and `RestoredLinksTest.norDoesItAtTheFirstLevel`, which failed without it.

**What it cost.** One more command in such a restore. If no switch that is heard has a sealed mark, nothing shows the lost level.

A restored hold also said that it was on since 1970. All founders must make the same record, so it has no time, and now gives none.

**A second reader** restored a backup made by `9aeba45` after the upgrade, the raise and the replacement of a controller, with one agent dead. The confirmation was refused and revoked no token, the raise went through,
and then the policies and a lost revocation came back. `9aeba45` could restore that backup too, though only with `--without-unreachable`.
By reading, only the confirmation checks the level: releasing each switch after a start from old disks doesn't.
