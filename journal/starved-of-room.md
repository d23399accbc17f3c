# A busy tenant keeps a commit out of a table in which it fits (T5)

**Found by** a tester.

**How it shows.** One tenant alters 100 rules five times a second. Another's 1,750 rules never get into a table of 2,000, and are refused as `TABLE_FULL` after 25 s. Nothing is lost.

**The cause.** A commit that is held for room reserves none, so half a second of the busy tenant's versions is always live.

**Not fixed, and not tried.** Every owner hears of a pressing need for room already. It could hold back, for a grace period or two, the waves that take room on that switch.

**The test.** `KnownStarvedRoomBugTest` is expected to fail.
