# After a restore a guard ended early or late (3-T10)
<!-- topic: Bugs -->

**Found by** a model testing the operator's tools.

**How it showed.** A guard lasted too long by the backup's age. After a second restore, of a newer backup, one of 90 s ended after 23 s.

**The cause.** Its end is a reading of the ledger's age, and the restored ledger has another age.

**The fix.** From level 7 a guard keeps its length. The record that accepts a restore sets each end anew, from the time that has passed since the guard was added.

**The test.** `RestoredGuardsTest.aGuardEndsOnTimeThoughTheLedgersAgeHasGoneBack`.

**The cost.** Only the agreed wall time spans two histories, so a lone controller with a wrong clock moves the end at a restore. A guard from before level 7 keeps the old behaviour.
