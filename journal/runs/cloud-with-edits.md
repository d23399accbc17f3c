# `cloud` with edits, once more (11-N36)

[An earlier trial](../decisions/edits.md#what-is-left) of `cloud` with edits dropped probes, and that was never traced. Its generator (`aa5fc98c5`) still applies, and made 90 s at 20 commits a second for 24 switches, with seed 36.
The upgrades were left out, as before. This is **one run**, on four cores of a crowded machine, and none was made with JSON beside it.

**It failed again, with 1,572 dropped probes.** The report lists ten, and all were at the dark leaf and the dark spine, 5 to 7.5 s after their agents had reached them again. The packets met tables that were still empty.
One controller owned all 60 shards when they returned, since the killed leader needed 45 s to come back and its successor had been paused. So this looks like a late refill on a starved machine (U7), and nothing points to a mistake in edits. A run with cores to spare is still needed.

**It also failed with 18 leftover flows,** all of one tenant. Those were the entries that keep [a former holder's packets](../decisions/connections-of-a-new-holder.md) from the tracker. They stayed on its edges after the last collection, because no later write came.
That tenant alone shows it in 70 s: add a machine to a dark leaf, remove it again, and let the leaf return. Without the dark leaf the same edits leave nothing.
