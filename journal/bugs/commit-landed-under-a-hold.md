# A commit could land after `cluster hold` had been answered

**Found by** a model that read the ledger of 0.4.0, and then shown in a core.

**How it showed.** A wave's commit record that came into the log after the hold's record made a new version, though the hold "stops all commits". Switches were flipped to it only after the hold, but it could no longer be cancelled.

**The cause.** Only owners looked at the hold, before they proposed.

**The fix,** from format level 8. The ledger leaves the wave open. It can be cancelled, or else its owner commits or aborts it when the hold ends.

**The test.** `LateRecordTest`.

**The cost.** None.
