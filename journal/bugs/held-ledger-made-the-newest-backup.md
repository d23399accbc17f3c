# A held cluster on old disks wrote the newest backup (TO6)

**Found by** a tester, at `879a69dc8`.

**How it showed.** A controller came back on an old disk, and was held. The hourly backup saved that ledger under a name that sorted last. Restoring the newest backup then lost a deny that the one before it had.

**The cause.** The command asked about a hold only before it deleted older backups.

**The fix.** It asks as soon as the copy is made. Under any hold but an operator's or that of a confirmed restore, or without an answer, the file's name begins with `held-`, and so sorts first.
Refusing the backup was the other way. But a hold may be a false alarm, and then that copy has the last hour's commits, which no other has.

**The test.** `RestoreIT.aLedgerThatAwaitsARestoreMakesNoNewestBackup`.

**The cost.** One more call for each backup. `--keep` never deletes such files, and warns of them.
