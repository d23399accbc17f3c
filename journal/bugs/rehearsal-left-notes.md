# Each rehearsal left four files in `/dev/shm` (FS2)

**Found by** a tester, in a run at full size.

**The cause.** The rehearsal's two controllers keep notes there like any other, and only their folders were deleted.

**The fix.** `PrivateCluster` deletes their notes when it closes. It costs nothing.

**The test.** `RehearsalTest.noCommitOfItIsRefusedAndItLeavesNothingBehind`.
