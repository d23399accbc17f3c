# A controller that stayed slow got its whole share at each try (11-N33)

**Found by** [a release day at 24,000 switches](../runs/24000-switches-on-0.9.0.md#what-the-comparison-of-rounds-did).

**How it showed.** After each probation the controller got 20 shards, and lost them 3 to 4 s later. Commits took up to 8 s meanwhile.

**The cause.** A controller with no shards makes no rounds, so it looks well. It got five shards, and the rest half a second later, although the symptom takes 2 s to show.

**The fix.** After a probation for slowness it has a sixth of a share, and gets more only while it keeps pace. [The decision](../decisions/shares-follow-the-pace.md) has the rule and its cost.

**The test.** `SlowRoundsTest.oneThatStaysSlowIsTriedAgainWithAFewShardsOnly`.
