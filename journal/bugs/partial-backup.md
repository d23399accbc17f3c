# A partial backup was restored as an earlier state (K18)

**Found by** the review of `9aeba45`.

**How it showed.** Fuzzing: a backup without its newest table files and the end of its manifest opened without a word.

**The cause.** RocksDB's manifest is a log of the store's states, and a cut between two records looks like a crash.

**The fix.** Before it is copied, the checkpoint is opened once. That begins a new manifest, which has no earlier state to fall back to. A
folder from `snapshots/` is checked against the entry that its name gives.

A list of files and checksums was considered. If a restore requires it, the backups of the release before are refused. If it doesn't, a
partial copy can lack the list too. The new manifest needs no new format, so either release restores the other's backups.

**The test.** `DiskFuzzTest.aBackupWithoutItsNewestFilesAndTheEndOfItsManifestIsNoEarlierBackup` and `norIsASnapshot`. The fuzzer may now
harm a backup three times, and not once.

**A snapshot that had lost its name (3-T94)** held nothing that said how it should end, and was restored as an earlier state. Every snapshot now gets a new manifest too (`Checkpoints`), which
`DiskFuzzTest.norIsOneThatHasLostItsName` shows. On stores of 25 to 400 MB and a busy machine, that added 20 to 59 ms to the 160 to 490 of a snapshot, on the snapshots' own thread.

A file with the entry's index in each folder was the other design. The harm that takes the newest files takes that one too, so a folder without it would have to be refused, and with it every earlier release's backup that has been renamed.

**What can't be mended.** A backup of the first release, and a snapshot from before 0.7.0 that has lost its name, hold nothing that says how they should end. A controller replaces its snapshot soon after the upgrade.

**A second reader** found that the new manifest [could hide damage to the old one](damaged-backup.md), and mended that.
