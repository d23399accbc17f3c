# A hold for lost records left rollbacks without their way back

**Found by** reading the code, and then shown in a core. Neither case was run on real processes.

**How it showed.** Before a restore, a link may be [removed although tenants send over it](restore-reopened-a-link.md).

- A later commit that moved off that link was given a confirm window, though its rollback could only be refused as `INVALID`.
- During that hold no edit of the fabric was refused for a rollback's sake, not even one that lowered a capacity.

**The cause.** Nothing looked at the way back when a window was opened, and the hold skipped the whole check of rollbacks where it had only to allow cuts.

**The fix.** Such a commit is refused, and told to go without a window. During the hold, rollbacks give up only links that are removed, as live versions do.

**The tests.** `RestoredLinksTest`'s `aCommitGetsNoWindowIfItsRollbackWouldNeedALinkThatIsGone` and `beforeARestoreARollbackLosesNothingButLinks` fail without it.

**The cost.** A switch that only a rollback needs can't be removed until the restore is over. Its links can. A window that was open when its link was removed still ends in an alarm, and no rollback.

**A second reader** read the change and its tests, and found no fault. A rule whose action is replaced counts as deleted, so it is examined too, and the ledger decides as before at format level 4. Nothing was run for it.
