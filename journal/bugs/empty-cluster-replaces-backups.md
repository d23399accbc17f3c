# Backups of an empty ledger replaced the true ones (3-D4)

**Found by** a model testing suspected losses.

**How it showed.** All disks were lost, the controllers founded a new cluster, and the schedule went on until no true backup was left.

**The cause.** `--keep` went by names, which didn't say whose backup a file was.

**The fix.** The name has the cluster's id and the era, read from the backup itself, and only files of the same are deleted. So a restore or a forced start
spares the backups from before it too. A file of an earlier release is opened before it is deleted. Nothing is deleted during a hold, as after a start from old disks.

**What we got wrong.** The era alone is the same after two restores of one backup, as a model testing this fix showed. The name now adds the epoch and the version that a restore
skipped to (`BackupFileTest`).

**The test.** `EarlierBackupsTest.anotherHistoryReplacesNoBackup`.

**The cost.** After a restore the operator deletes the earlier backups. Each file with an old name is unpacked once more.
