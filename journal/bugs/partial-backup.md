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

**What can't be mended.** A backup that the release before made, and a snapshot that has lost its name, hold nothing that says how they
should end. Take a new backup after the upgrade. `DiskFuzzTest.norIsOneThatHasLostItsName` shows it (3-T94), and is expected to fail.
A new manifest for every snapshot would end that for future ones, at the cost of opening each. It was not built.

**A second reader** found that the new manifest [could hide damage to the old one](damaged-backup.md), and mended that.
