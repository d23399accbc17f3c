# A guard's expiry on old disks made the restore lift a later one (3-T65)

**Found by** a model testing the operator's tools, at `a963ec6e`.

**How it showed.** Controllers ran on old disks with no agent until a guard had expired. The restore then lifted a later guard that all switches showed, and named it nowhere.

**The cause.** A guard counted as lost if its revision was above the ledger's, and the expiry had given that revision out again.

**The fix.** Every sealed guard of a switch with an unknown mark counts as lost, unless the ledger has it.

**The test.** `RestoredGuardsTest.aLostGuardIsKeptThoughAnotherHasExpiredOnTheOldDisks`.

**A second model broke the first version.** A guard that was removed during a switch's quarantine passed for lost, and came back. One that has expired no longer does, and from level 9 the ledger remembers the last 256 that were removed
(`aGuardThatEndsDuringTheQuarantineIsNotLost`).

**What is left.** Below level 9 such a removed guard still comes back with the restore, and must be removed again. Those levels' stores can't change, and without a note it looks just like one that was lost.
`KnownBugsBelowLevel9Test.aGuardThatIsRemovedDuringAQuarantineIsNotLost` is expected to fail.
