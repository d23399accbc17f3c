# A burst of one tenant's commits timed out with no fault (U10)

**Found by** the simulation's seed 9058344.

**How it showed.** One tenant sent 160 commits in 2 s. They went through steadily, at about a dozen a second, and the 10 s of one near the end ran out before its turn came.

**Cause.** Not traced. A commit that needs room waits for the collection of older versions, which [this release made later](silence-taken-for-good-news.md), and that is the likeliest cause. No fix was tried.

**Test.** `SimulateCommandTest.aBurstOfOneTenantIsCommittedInTime` is expected to fail.
