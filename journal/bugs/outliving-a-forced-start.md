# A controller that outlived a forced start gave out versions twice (K3)

**Found by** the review of `9aeba45`.

**How it showed.** One controller ran on while another was forced up beside it. Every client that was retrying at the first got in before
the hold, under a version that a lost, acknowledged commit already had.

**Cause.** The hold was a record that the forced member proposed once it had loaded its ledger, long after it had begun to vote.

**Fix.** The leader of a forced start is elected in a [new era of terms](terms-used-twice.md). Every replica holds itself just before it applies the first
entry of that era, so nothing comes between, and nobody has to live to propose it. That begins at format level 5. At level 4 a running controller that sees
the era begin proposes the hold itself, which leaves only the records that it had already queued.

Refusing a forced start beside a running voter was the other option. It misses a voter that is paused at that moment, and costs a restart.

**Test.** `ForceStartTest.aControllerThatOutlivesAForcedStartIsHeldBeforeItAnswersAnything`, which failed before the fix. In one run of the
review's script, 0 of 12 commits got in.

**Cost.** One more read of the store for each entry.

**A second reader** found that at level 5 every forced member still proposed the hold once it had loaded its ledger. A slow one held the cluster
again after `restore --confirm`. It proposes only below that level now. The first case of `ForceStartTest` failed before that. Five voters were judged only by reading.
