# Two alerts stayed silent (3-T20)

**Found by** a model testing the operator's tools. It read the metrics of the alerts' expressions, and ran no Prometheus.

## A full table of attachments

**How it showed.** With 99% of a leaf's attachments taken, commits got `TABLE_FULL`, and `hitless_table_use_max_ratio` was 0.001.

**The cause.** The gauge looked only at the rule table, though the capacity bounds the attachments and the versions too.

**The fix.** It shows the fullest of the three. That costs nothing.

**The test.** `TableUseMetricTest`, whose case of attachments failed without the fix.

## A foreign write while the agent is down

**How it shows.** A table of a leaf is deleted while its agent restarts. The tenant is cut off, and the controllers repair it. `hitless_drifts_reported_total` stays 0.

**The cause.** Only an agent's report is counted, and a new agent has no memory to compare with.

**The fix.** An owner also counts a listing that shows a wrong slice, unless the switch came blank, has reported drift, is evicted or distrusted, or is owed that write.
Entries of no tenant are in no listing, so a new agent reports drift if its first survey brings the same links and still changes those. A switch that has lost every tenant's entries is taken for one that rebooted, and is not counted.
So at first was one whose only slice was damaged, as in the original case. Its hello is now counted.

**The tests.** `RepairTest.aForeignWriteWhileTheAgentWasDownIsCounted` and `ForeignWriteTest.theControllersHearOfFixturesThatWereDeletedWhileNoAgentRan`.
