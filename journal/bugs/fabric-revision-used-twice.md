# A revision of the fabric was used twice after lost records were given up

**Found by** a tester.

**How it showed.** Old disks lacked an edit of the fabric. After `cluster resume` and `switch release --overwrite`, another edit got the same revision, and a `PUT` that was based on the lost one overwrote it.

**The cause.** Only a restore made the revision skip.

**The fix.** It skips 10,000 whenever a switch's mark makes the versions skip, so from format level 5.

**The test.** `WatchTest.aCursorFromBeforeASwitchShowedLostCommitsHasMissedSome`.

**The cost.** An edit that was based on the revision before such a quarantine must be read again.

**A second reader** reran the tester's script. The edit after the release made revision 10,002, and the stale `PUT` got a 409.

**A second start** from the same old disks skipped to the same revisions again, as that reader had read. So did a second restore of one backup that heard no witness of the first.
From format level 5 both now skip up to 100,000 more, drawn from the incarnation of the record's author, and a restore never lowers the revision. Two tests in `OldDisksTest` failed without that.
Switches don't keep the fabric's revision, so chance is all there is: a stale `PUT` matches about one time in 100,000.

**A second reader** of the drawn skip ran those tests, and read that every replica draws the same number. At level 4 the restore's revision is never below the fabric's, so nothing changes there; that was not run beside `9aeba45`.
