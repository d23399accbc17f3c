# A controller whose snapshot was ahead of its log never caught up (L5)

**Found by** the review of `9aeba45`.

**How it showed.** A controller was killed just as the leader's snapshot was put in place, or lost a sector of its open segment. It then waited
for the leader's log for ever.

**The cause.** At a start Ratis drops only the closed segments below the snapshot, and the next entry didn't follow the open one. If that entry was of another
term, Ratis went on with a gap, and refused the next start. A kill between its two renames left no `snapshots/`, and we deleted both copies.

**The fix.** Before Ratis starts, `Shelf.recover` puts back snapshots that were moved aside, and clears `incoming/` before the room on the disk is
checked. `LogSegments` then deletes whatever lies below a gap that the snapshot covers. The list of members is
[stored before the snapshot is put in place](late-chunk.md), so it doesn't go with those segments.

**The tests.** The first four of `InterruptedDiskWorkTest`, which all failed without the fix. On real processes, a controller that was killed at that
moment and one with a zeroed sector both caught up, and started again.

**The cost.** The open segment, of 8 MiB at most, is read once more at a start.

**A second reader** read `LogSegments` for a segment that is dropped although no snapshot covers it, and found none. The tests passed on busy cores.
