# A rollback undid what it must keep (RC3, ED9, ED11, 11-N10)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** After a deletion, a rollback brought back a machine and a peering that an edit had removed. Other rollbacks took a machine out from under a block, and revived a second place. By reading, one also brought back untracked replies, or the rule by which edges learn open connections.

**The cause.** `RollbackCompiler` looked for the work of edits in the present file, which a deleted tenant lacks. It placed blocks by the old version's notes alone. An edit didn't record the second place that it ended. Whether edges may learn was judged against the old version, or not at all.

**The fix.** It takes the last file that any later version had, and refuses a version without a file that may bring a removed machine back. `KeptCovers` adds the present notes about the kept machines, and no others. Edits record second places. `EarlierConnections` judges a rollback against the present state, and takes the learning rule out if it must. A rollback by hand compiles an outdated version again.

**The tests.** In `WayBackTest`: `aRemovalOutlastsADeletionAndAVersionWithoutAFile`, `aVersionWithoutAFileBringsNoRemovedMachineBack`, `aRollbackTakesNoMachineOutFromUnderABlock` and `aRollbackLearnsNoConnectionThatAVersionSinceHasAllowed`. Also `MachinesTest.aRollbackRevivesNoSecondPlace`, `OutdatedPolicyTest` and `RandomHistoryTest`.

**The cost.** A rollback by hand of an untracked tenant reads its file once more. An automatic rollback to an outdated version stays exact, since only its own rules are reserved, and the alarm names it.

**What is left.** We looked at compiling an automatic rollback again too, and left it. The unconfirmed commit is the one that began to track the replies, so that may be just what has cut its operator off. A rollback that kept the tracking would not bring them back.
`--overwrite` is the way to exactly the old version. `OutdatedPolicyTest.theAutomaticRollbackOfAnotherChangeLeavesTheRepliesTracked` is expected to fail.
