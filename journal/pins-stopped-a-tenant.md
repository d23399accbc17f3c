# Eight silent edges, or one that declined its writes, stopped a tenant (C1)

**Found by** the review of `9aeba45`.

**How it showed.** Each edge that fell silent under a busy tenant kept four versions live. With eight, every commit and the automatic rollback timed out,
naming no switch and with no alarm. One edge that answered but declined its writes did the same after 30 commits, and could not be evicted.

**Cause.** A pin is a range, which ends at the version that was committed when it was recorded, three commits late. A reachable edge's range was widened at once, and so covered every version.

**Fix.** The range stays as it is in the ledger, for any owner. But the present owner knows what it has sent (`Target.mayHaveGot`): at most one write is on its way, and one that was
declined changed nothing. So it collects the other versions of the range. A silent edge now pins one version or two, and a declining one pins one. No record changes, so this holds at every format level.

At the bound, `Admission` holds commits back, and the refusal is `SWITCH_UNREACHABLE` with the edges and the command. The owner raises an alarm. `evict` takes any switch that is pinned, reachable or not,
and the eviction lasts until that switch pins nothing. Nothing is evicted by itself, since that drops the edge's packets.

**Tests.** `PinnedVersionsTest`, whose first four cases fail without the fix. One of them guards a flip whose answer was lost. As a planted bug, forgetting that flip was not caught in 1,000 seeds, so only that test guards it.

The review's scripts passed once each: nine silent edges left 19 live versions, and 40 of 40 commits went through beside a declining edge on Open vSwitch.

**Cost.** None was found.

**What is left.** The bound itself: 16 to 31 edges that fall silent between different commits still reach it, as each may stamp another version. A new owner doesn't know what its predecessor sent, so it
keeps all that is live in the range. Several handovers beside an edge that answers and takes no write can therefore reach the bound too, which a test that is marked as a known bug shows.
