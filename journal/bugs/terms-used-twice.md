# A voter kept another history, because a term was used twice (L8)

**Found by** the review of `9aeba45`.

**How it showed.** Two voters were forced up from old disks, and elected a leader in a term that the lost history had used too. The third
returned, and served the lost commits while the others served the new ones.

**Cause.** Raft takes two entries of one term and index to be the same. A cold start from three old disks, and a restore, reused terms too.

**Fix.** All three skip (`Terms`). A fixed distance would bring two starts from the same disks to the same term, so the term skips to the
wall clock's milliseconds. A forced start and a restore also count an *era* in the high bits, which passes the lost terms whatever the clock says.
The member that returns is then an ordinary one with a conflicting log: it is put right, or stops if it knows that the entries were committed.

**Test.** `LostHistoryTest`, whose three cases failed before the fix, on a term that was used again. The review's own test is its forced case.

**Cost.** A cold start should take one or two more election time-outs, which was not measured. `term` in the API is the low 32 bits, so the lab can't count elections across a cold start. No format changes.

**Limits.** Two starts from the same disks get the same terms if a clock was set back to within a few milliseconds of the first. A cold start
whose clock is behind the stored term skips nothing. A lone voter skips only in a restore or a forced start.

**A second reader** found that a controller which waited to be added skipped too. No election had to pass its term, so it followed no leader, and `cluster add`
hung. Only voters skip now. `LostHistoryTest.aNewcomerThatWaitedThroughAForcedStartCanBeAdded` failed before that.
On real processes at level 4, commits went on with no hold after cold starts of this release, of `9aeba45` on the skipped terms, and of the two mixed. A forced start beside `9aeba45` was held.

**Testers** then found two ways in which the skipped terms lost commits: [one restored controller](one-restored-overruled-two.md), and [one disk of a wrong start](wrong-start-erased-newer-disks.md).
