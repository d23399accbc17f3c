# Three agents' keys held the whole cluster (K30)

**Found by** the review of `9aeba45`.

**How it showed.** Three agents of 600 said hello with marks that they had made up, and the cluster was held.

**Cause.** A ledger that lacks a mark couldn't tell a lost record from one that never was.

**Fix.** From level 5 a mark has a *seal*: 48 bits of SipHash under the key that the cluster was founded with. Every history of the cluster has that key, also after a restore, and no agent does.
The switch keeps the seal as one more action of the mark's entry. An unknown mark without the right seal still quarantines its switch, closes its links and skips versions. But it counts towards a hold only as a stray epoch does.

True marks with no seal go on protecting:

- A ledger at level 4 asks for no seal. So it is with any disk or backup that is older than the marks of `9aeba45`, or than the raising of the level.
- Raising the level needs a hello from every switch that isn't evicted, so their old marks have been looked up. The mark of one that was evicted then needs no seal.
- If a cluster went back to level 4 by a restore, and is then started from its disks of level 5, every switch that the restore surveyed disagrees, and 1% are enough. This was reasoned, and not run.

**Tests.** `FalseMarkTest`, whose first case fails without the fix. `MarkTest` and `OpenVswitchTest` read a seal back, and `FirstLevelTest` has level 4.

**Cost.** One hash and ten bytes for each order.

**A second reader** started the controllers from old disks, with new agents that had to read the marks from their switches. The cluster was held, and no mark was said to lack its seal.
That was with three switches: no fabric of over 300, where the seal decides, was run with real processes.

## The second fix

That left 1% of the agents, which is three in a fabric of up to 300, and any three that were evicted. They could make up a mark or an epoch, or claim another cluster's tables.

- **Epochs are sealed too.** The agent keeps the seal on the epoch's line of its disk. So every loss within one cluster's history has a seal to show for it, and holds the cluster as before.
- **Findings that no seal bears out must not be outnumbered** by the switches that agree with the ledger. Controllers on empty disks have no key to check a seal by, but no switch agrees with them either.
  A switch agrees if its hello has a mark of this ledger, or if it takes a survey once the agents have gathered. The count is made only then, or the first three to dial would do. It goes into the record, so that every replica decides alike.
- **An evicted switch's mark needs a seal**, unless it has been evicted since before the level was raised. The ledger notes those.

**Tests.** `FalseMarkTest` has each lie, also at a start, and a true loss of each kind. The seven cases of lies fail without the fix. `FenceTest` and `FenceFileTest` keep a seal.

**Cost.** Another hash and ten bytes for each order. A hold for another cluster's tables comes when the agents have gathered, up to 3 s later than before, and nothing is written meanwhile.
It doesn't come if more switches have already joined this ledger than show the other's: those are then quarantined singly.

## What is left

Liars who are 1% of the fabric hold it if a controller has heard no more honest agents since its start. It then hears exactly what it would on another cluster's disks with few agents up, which must bring a hold.
Three switches that have been evicted since before level 5 are believed unsealed, since their true marks have no seal. `FalseMarkTest` shows the first as a known bug, and the second as it must be.

**A second reader** of the second fix started three controllers on empty disks, and on a backup from before the raise. Both were held, and one true witness of old disks was quarantined alone, with its seal accepted.
No lie was tried on real processes. Reading found no true loss that escapes a hold, but for the one under Cost.

## No hold without a seal

Findings without a seal held the cluster only for the sake of two true losses: controllers on empty disks, and on another cluster's. Empty disks now found no cluster until an operator says so.
Another cluster's disks have no proof, so that [start is held](../decisions/unproven-starts.md), and a switch with another cluster's tables doesn't vouch for it. So from level 10 the agents' bare word quarantines their own switches, and holds nothing.

The record that quarantines switches already says how many agree with the ledger. Its author now always says that all do, so the ledger's rule and the replay of old logs are as they were. The counting goes with level 9.
`FalseMarkTest.threeAgentsDoNotHoldItWhileNoOtherHasBeenHeardSinceAStart` was the known bug's test, and now tries each kind of lie.
