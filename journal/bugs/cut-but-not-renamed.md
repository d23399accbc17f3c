# A segment that was cut but not renamed kept every controller from starting (K26)

**Found by** the review of `9aeba45`.

**How it showed.** By reading: Ratis truncates a closed segment, and then renames it. We expected it to refuse the old name, and our first test
passed without any fix. Ratis starts, but looks for the file under the new name. So a purge leaves it behind, and the start after the next purge finds a gap.

**The fix.** `LogSegments` renames a closed segment that is the last, or overlaps the next, to the entries that it has. If it doesn't end at the end of an entry
it is damaged, and the start is refused. Ratis had opened that too, without the lost entries.

**The tests.** `InterruptedDiskWorkTest.aSegmentThatWasCutButNotRenamedStopsNobody` and `aSegmentThatEndsInTheMiddleOfAnEntryIsDamaged`. Both failed without the fix.

**The cost.** None.

**A second reader** tried a truncation that spans several segments and ends between two deletions, which we had expected to leave a gap. It leaves none,
since Ratis deletes the last segment first. `MemberListTest.aTruncationThatEndsBetweenTwoDeletionsIsNoDamage` stops it there, and guards that order.
