# Releasing a switch lifted a lost guard, and lowered the format level (3-T55)

**Found by** a model reading this journal.

**How it showed.** In the controllers' cores: after a start on old disks, `switch release --overwrite` was carried out though the switch showed a guard or a format level that the ledger had lost.

**The cause.** There are two ways to give lost records up, and only the restore looked for either.

**The fix.** The release of a switch with an unknown mark is refused while a level or a guard is lost. The refusal names the raise, or the restore, which keeps the guard. It is decided before the record, so it holds at every level.

**A gap,** found on real processes by a model testing the operator's tools: with the agents down, nothing showed the guard, and the release lifted it at their return. Such a switch must now be heard.
A dead one can't be released, but it can still be replaced or removed.

**What we didn't do.** Taking guards back in the release's record would repeat a part of the restore, and would need a new level.

**The tests.** `ReleasedLevelTest`, and `RestoredGuardsTest.releasingTheOnlySwitchThatShowsALostGuardDoesNotLiftIt` and `aSwitchThatMayShowALostGuardIsNotReleasedUnheard`.

**The cost.** Such a cluster needs a restore, which stops commits while it runs.
