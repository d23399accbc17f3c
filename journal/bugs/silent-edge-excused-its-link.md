# An agent's restart let a version go while a link held its packets (3-R6)

**Found by** a model testing rollouts.

**How it showed.** A link held packets for 3 to 10 s while the agent behind it restarted. Their version was `COLLECTED` within 1.5 s, the next commit changed that edge, and all were dropped.

**The cause.** A silent edge that only delivers was not waited for, nor were its links, since it loses no rule. But a later commit raises its floor.

**The fix.** An edge is excused only if no rule sends to it either. The neighbour's agent can drain the link alone.

**What failed.** We first dropped the excuse altogether. Three tests then failed, since edges that no packet reaches held up collection, and with it commits.

**The test.** `HeldUpPacketTest.aVersionOutlastsAPacketOnItsWayToAnEdgeThatOnlyDeliversAndHasNoAgent`, which failed without the fix.

**The cost.** If no neighbour gets an answer from such an edge, old versions stay for their 12 s, as beside any other silent switch.
