# The queue lacked the commits in a busy controller's lines (11-N13)

**Found by** a reader of release 0.9.0, whose promise P78 had been narrowed to allow it.

**How it showed.** Under overload, `hitless queue` left out the commits that waited in `CallLines`. Cancelling a token's commits missed them too, so they took effect afterwards.

**The cause.** The listing asked only the core, and those calls had yet to reach it.

**The fix.** `LocalQueueListing` first copies the lines, and then asks the core, so a call that moves from one to the other is found. Repeats of commits that have an outcome are left out. A commit that is found twice is shown in its furthest phase. P78 has its old words again.

**The test.** `LocalQueueListingTest` lists a controller whose deciding thread is held. Without the fix the list is empty.

**What it cost.** A listing holds the lines' lock while it copies them, and looks up the outcome of each commit that it shows.
