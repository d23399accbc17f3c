# The gate took its voters from a lone backup

**Found by** a tester, by reading [an earlier fix](one-restored-overruled-two.md).

**How it showed.** In a test, a newcomer was filled from a backup, and listed the members without a dead one. Two others heard it at their gates. Once it had been emptied they passed without the dead one, which alone
had the last commit.

**The cause.** The gate counted such a member as absent, but `KnownVoters` and `Forks` still took its log for the best. A backup names no voters, so its holder's `--member` list stood in for them, and was remembered.
It also hid [two histories](wrong-start-erased-newer-disks.md) from `Forks`.

**The fix.** Both leave out a backup that the gate leaves out, and no backup's list is remembered. A controller whose folder holds only a backup doesn't start with `--join`, and `cluster add` refuses it.
Before, it waited at its gate while the `add` failed. By reading, as a listener beside empty founders it would have let them found an empty cluster.

**The tests.** Four cases of `LostHistoryTest`, from `theListOfALoneBackupIsNotTakenForTheVoters` on. Each failed without the fix.

**What it cost.** Only refusals. No format changes.

**A second reader** filled a real controller from a backup and started it with `--join`. It exited, and said why. Emptied, it was added to the restored cluster, and restarted.
Honest restores passed the gate, one of them with other members than the backup's. The lone backup's list was not tried with real processes.
