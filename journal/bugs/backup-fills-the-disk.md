# One backup stopped a majority of the controllers (L4)

**Found by** the review of `9aeba45`.

**How it showed.** With 100 MiB free and a store of 60 MB, a backup filled one controller's disk and stopped it. The client went on to the
next. The copies stayed, so neither could start again.

**The cause.** Nothing looked at the room before copying, and the watchdog halted the process in the middle.

**The fix.** A backup is refused as `QUOTA`, which no client retries, unless it leaves room for another copy of the store, a snapshot's worth of
log and the reserve. It is copied under the name `NAME.unfinished`, and such folders are deleted at each start, before the room is checked.

**The test.** `BadDiskTest.aBackupThatWouldLeaveNoRoomForTheNextSnapshotIsRefused` and `onlyUnfinishedBackupsAreDropped`.
The case that first showed it is now refused, and stops nobody.

**The cost.** A backup needs twice the size of the store and 96 MiB to be free. With `backups/` on a disk of its own it needs only its size.

**A second reader** read the two checks of room and the dropping of unfinished copies, and ran their tests, but filled no disk.
