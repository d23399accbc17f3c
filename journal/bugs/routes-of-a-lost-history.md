# A restore left the lost history's routes on the switches (3-O3)

**Found by** a model testing the operator's tools.

**How it showed.** The backup had no underlay, and the lost history had one. After the restore a file was applied while a spine's agent was down. It was `IN_FORCE`, and lost packets for 3.3 s.

**The cause.** Nobody writes routes while the ledger has no labels. The next underlay numbered the switches otherwise, and the old routes passed for its own.

**The fix.** A restore's last step, after the lost versions are drained and collected, empties such routes (`LostRoutes`). A distrusted switch that returns later has them emptied at its survey.

**What we didn't do.** Emptying them at any survey is simpler. But after a start from old disks a spine may be surveyed before the hold begins, and that would cut traffic which the newer disks could still save.

**The test.** `RestoredUnderlayTest.theLostRoutesAreGoneBeforeCommitsAreTaken` and `aSwitchThatReturnsLaterLosesThemBeforeItsLinksOpen`.

**The cost.** One order for each switch in such a restore. No order takes a label away, so the switch keeps the underlay's few fixed entries and its BFD sessions.
