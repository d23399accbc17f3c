# Two alerts stayed silent (3-T20)
<!-- topic: Bugs -->

**Found by** a model testing the operator's tools. It read the metrics of the alerts' expressions, and ran no Prometheus.

## A full table of attachments

**How it showed.** With 99% of a leaf's attachments taken, commits got `TABLE_FULL`, and `hitless_table_use_max_ratio` was 0.001.

**The cause.** The gauge looked only at the rule table, though the capacity bounds the attachments and the versions too.

**The fix.** It shows the fullest of the three. That costs nothing.

**The test.** `TableUseMetricTest`, whose case of attachments failed without the fix.

## A foreign write while the agent is down

**How it shows.** A table of a leaf is deleted while its agent restarts. The tenant is cut off, and the controllers repair it. `hitless_drifts_reported_total` stays 0.

**The cause.** Only an agent's report is counted, and a new agent has no memory to compare with.

**It is open,** and no fix was tried. The controllers could count what they find wrong, but must then tell it from a reboot, saved flows and a write that the switch has missed.

**The test.** `RepairTest.aForeignWriteWhileTheAgentWasDownIsCounted` is expected to fail.
