# After a cold start, a tenant waits for one of its edges (K2)
<!-- topic: The ledger -->

**The problem.** All controllers start from old disks while a tenant's edges are silent. The next commit gets the number of a lost version, which those edges still stamp. At `5b814263`, 10 of 10 packets arrived that every version denied.
Skipping numbers is no cure, because a silent switch's newest row serves every later stamp.

**The rule.** Every commit is written to every edge, so any edge is a witness. A tenant's commit waits until one of its edges has shown a mark that the ledger has, or until all are heard, evicted or distrusted.
An edge that came blank or was pinned is no witness. Such a commit could not have come into force anyway.

## Knowing that the start was cold

| option | why not |
|---|---|
| Doubt after every start of a controller | A rolling restart would refuse the commit that moves a tenant off its dead edges |
| The start gate's flag for a cold start | A controller that is a little late finds the others open, and doesn't set it. The next rolling restart forgets it |
| That flag, and a record of the unheard switches | It needs a format level, and the late controller commits before the record is made |
| **Every controller starts in doubt, and takes over what its peers have heard** | Chosen. The doubt is gone as long as any controller lives that has heard the switch, and a cold start is exactly when none does |

They were weighed by reasoning. The choice needs no record and no level: a list that is mostly empty rides on the clock readings, four times a second. A peer of the release before sends none, and its word stands for all switches.
On a commit's path it is one test of an empty set. It also replaces the set from which `cluster status` named the unheard switches.

**What is left.** The witness may have been silent in the lost history too, and a tenant with no edge has no witness. A version's number can then still be given out twice, which [a later entry](version-tags.md) deals with.

**Tests.** `SilentEdgesAfterColdStartTest`, and the simulation's trial `OLD_DISKS_AND_SILENT_EDGES` with a planted bug.

**A changed check.** Seed 62701 failed the trial `FAILED_COMMITS`, which may restart all controllers beside silent switches and then demands a commit. With every edge silent that commit is now refused on purpose, since nothing tells that start from one on old disks.
The trial accepts `SWITCH_UNREACHABLE` in just that case, by its own model of the edges. Its faults, timing and seeds are as they were.
