# A watch skipped new commits after lost ones were given up

**Found by** a tester.

**How it showed.** All controllers started from disks that lacked five commits, and the switch that showed them was released with `--overwrite`. A watch from before
then got a 400, and once eight more commits were made it gave the last three, with `missedSome: false`.

**The cause.** [Cursors named their history](watch-skips.md) only after a restore, and the count of commits had gone back without one.

**The fix.** A cursor also names the version that the ledger skipped to when a switch showed the loss, and a waiting watch compares that too. A cursor that is ahead of the ledger gets `missedSome`, with or without a hold.

**The test.** `WatchTest`.

**The cost.** It begins at format level 5. An agent that makes up a mark can give each watcher a needless `missedSome`. While no switch has shown the loss, nothing does: that is K2.

**A second reader** started a real cluster from old disks. A cursor from before that got `missedSome` as soon as the loss was noticed. Nothing else was tried.
