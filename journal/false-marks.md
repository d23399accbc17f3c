# Three agents' keys held the whole cluster (K30)

**Found by** the review of `9aeba45`.

**How it showed.** Three agents of 600 said hello with marks that they had made up, and the cluster was held.

**Cause.** A ledger that lacks a mark couldn't tell a lost record from one that never was.

**Fix.** From level 5 a mark has a *seal*: 48 bits of SipHash under the key that the cluster was founded with. Every history of the cluster has that key, also after a restore, and no agent does.
The switch keeps the seal as one more action of the mark's entry. An unknown mark without the right seal still quarantines its switch, closes its links and skips versions. But it counts towards a hold only as a stray epoch does.

True marks with no seal go on protecting:

- A ledger at level 4 asks for no seal. So it is with any disk or backup that is older than the marks of `9aeba45`, or than the raising of the level.
- Raising the level needs a hello from every switch that isn't evicted, so their old marks have been looked up. An evicted switch's mark needs no seal.
- If a cluster went back to level 4 by a restore, and is then started from its disks of level 5, every switch that the restore surveyed disagrees, and 1% are enough. This was reasoned, and not run.

**Tests.** `FalseMarkTest`, whose first case fails without the fix. `MarkTest` and `OpenVswitchTest` read a seal back, and `FirstLevelTest` has level 4.

**Cost.** One hash and ten bytes for each order.

**Left.** Three agents that are 1% of the fabric still hold it. Sealing epochs too would gain nothing, since they could claim another cluster's tables. That is what controllers on empty disks meet, and those have no key
that an earlier seal could be checked by. So some share of the fabric must be believed unsealed, or empty disks would bring no hold.
Whatever that share is, as many keys can hold the cluster, since the controllers hear the same from them as from true witnesses. Two ways to narrow it are untried. A larger share would leave old or empty disks unheld while few agents are up.
Not counting a switch that a controller has heard without fault since its own start would protect only until the next restart of any controller.

**A second reader** started the controllers from old disks, with new agents that had to read the marks from their switches. The cluster was held, and no mark was said to lack its seal.
That was with three switches: no fabric of over 300, where the seal decides, was run with real processes.
