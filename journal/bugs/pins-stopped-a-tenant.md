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

**Later: handovers.** A new owner didn't know what its predecessor had sent, and kept all that was live in the range. So handovers beside an edge that answers and takes no write reached the bound too.
The owner now asks such an edge what it stamps, with the listing that repair uses, and keeps nothing later that it has not sent itself. That is one listing of one shard for each pinned tenant and owner,
at any format level. Two cases of `PinnedVersionsTest` fail without it. An edge whose slice is damaged lists no stamp, and still pins its whole range.

## Why the bound stays

Edges that fall silent between different commits each go on stamping another version, and a silent edge can't be told otherwise. If those versions differ on a switch that their packets cross, it needs a row and
a generation for each. With all of them taken, one more commit must remove a version that packets carry, which drops them (promise 4), or show them another version's rules (promise 1), or wait. Tables are finite, so
some number of silent edges does this in any design. Here it is 16 to 31, since a generation is one of 32 bits. Counting rows by switch and not by tenant would spare tenants whose versions differ on different switches,
and was not tried. So the commit waits, the refusal and an alarm name the edges, and the operator may choose the dropped packets by evicting them. `KnownPinnedVersionsBugTest` shows it.

**A second reader** of the later fix, for handovers, only read it and ran its tests, and found no fault. An agent of `9aeba45` lists its stamps too. It was not tried on real processes.
