# A backup that could not be restored was reported as made (L3)

**Found by** the review of `9aeba45`.

**How it showed.** One bit flipped in a table file of a running controller. Every backup from it was answered with 200, and refused by `--restore-from`.

**The cause.** The checkpoint was copied, and never read.

**The fix.** `Backups.take` reads the copy back with the check that a restore makes, and gives it its name only then. If the source is
damaged too, the controller stops as for any damage, and the client asks another. If only the copy is, the call is refused.

**The test.** `BadDiskTest.aDamagedStoreIsNotReportedAsBackedUp`.
The case that first showed it now gets no 200.

**The cost.** A backup reads the store twice. A backup can now be what stops a controller whose damage had gone unnoticed.

**A second reader** damaged the live store's manifest, and not a table. The backup was reported as made, and restored without the latest commit: [beginning a new manifest](partial-backup.md)
had turned the damage into a sound, earlier state. The checkpoint's manifest is now checked first, and the controller stops as for other damage. `BadDiskTest` has the case.
