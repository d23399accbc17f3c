# One controller that was filled from a backup overruled two intact disks

**Found by** a tester. [The fix of L8](terms-used-twice.md) had caused it, and `9aeba45` doesn't have it.

**How it showed.** `--restore-from` was run on one controller of three, whose disk was lost. The two that were running elected it, and both exited. In a cold start their
logs were overwritten, and five acknowledged commits were gone.

**The cause.** A backup's log is put in a new era, so that no lost log continues it. That also made it the best log against any living one.

**The fix.** A log that is only a backup is known by its term. While another member answers with an older log of its own, the restored one stays at the gate and says what to do, and the others count it as absent.

**The tests.** `LostHistoryTest.oneMemberThatIsFilledFromABackupDoesNotOverruleTheOthers`, running and cold, and a case in `StartGateTest`. All three failed without the fix.
In the tester's case the two running controllers go on at the acknowledged version. In a cold start all three wait, and name the one to empty.

**What it cost.** A restore waits until every member that answers is restored or empty, as the runbook always asked. No format changes.

**A second reader** tried on real processes to make an honest restore wait. Three restored members passed the gate, and so did one that had run since, one that was empty and one that was restored again.
By reading, a member that heard the backup at its gate went by that backup's voters until it started again, which [is fixed](voters-of-a-lone-backup.md).
