# A purged log hid a wrong start from the only newer disk (11-N2)

**Found by** a tester who read [the limits of an earlier fix](wrong-start-erased-newer-disks.md).

**How it showed.** The cluster was started from old disks, and ran until its log was purged. A single newer disk then looked like one that is behind, and was overwritten.

**The cause.** Only the log said from which entry a start had gone on, and a roll call named only its last 32 terms.

**The fix.** The store keeps that entry for the last 256 skips of terms, so snapshots carry it, and roll calls give it to `ForkDetector`.

**The test.** `LostHistoryTest.norDoTheDisksOfAWrongStartEraseTheOnlyNewerOne`, with a purged log.

**What it cost.** One more key in the store, which 0.9.0 ignores and doesn't write, and about 20 bytes for each such start in every answer to a roll call.
