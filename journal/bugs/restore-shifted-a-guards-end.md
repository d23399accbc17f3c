# After a restore a guard ended early or late (3-T10)

**Found by** a model testing the operator's tools.

**How it showed.** A guard lasted too long by the backup's age. After a second restore, of a newer backup, one of 90 s ended after 23 s.

**The cause.** Its end is a reading of the ledger's age, and the restored ledger has another age.

**The fix.** From level 7 a guard keeps its length. The record that accepts a restore sets each end anew, from the agreed time that has passed since the guard was added.

**What failed.** We first took the records' plain times, which are one controller's clock where no majority agrees. A model testing the fix ended a guard of 480 s after 57 s that way.

**The test.** `RestoredGuardsTest.aGuardEndsOnTimeThoughTheLedgersAgeHasGoneBack` and `clocksThatDisagreeCutNoGuardShort`.

**The cost.** Only the agreed wall time spans two histories, so without one a guard lasts too long: a lost one begins again. A guard from before level 7 keeps the old behaviour.
