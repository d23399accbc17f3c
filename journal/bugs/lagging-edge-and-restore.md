# Seed 2126: a lagging edge that a restore took past a lost version
<!-- topic: Bugs -->

**Found by** the check's 3,000 seeds. `ONE_VERSION_PER_PACKET` broke in `UNDERLAY`, and printed two sets that looked alike. They differed in one attachment's MAC address, which the text leaves out.

An edge [lagged](../decisions/lagging-edges.md) at version 2120, which changed that address. The judge allows this while the edge's stamp is lower and packets from other switches meet the same entries.
A restore then lost 2120, and took the edge from stamp 2118 straight to 5060. The stamp was no longer lower, so the excuse lapsed, though the edge had never stamped 2120 and its rows had not changed.

**The mistake was the judge's.** It now also accepts a higher stamp, but only if the version is of a lost history and that edge has never stamped it. Packets from other switches must still meet the same entries.
