# A switch's epoch went back in the API (U6)

**Found by** the review of `9aeba45`.

**How it showed.** `GET /v1/switches/spine-2` gave epoch 38, and after its agent came back with an old disk, `reachable: true, epoch: 5`.

**Cause.** The answer is an echo, which is not fenced and can come before the first survey. No stale write got in, because of rule 8.

**Fix.** An echo says whether the agent has been surveyed since it took its switch. If not, and its epoch is behind the ledger's, the switch is shown as
unreachable. Asking every switch for the present epoch would have made the whole fabric look unreachable at each handover.

**Test.** `SwitchStatusTest`. The bug has no script of its own.

**Cost.** Such a switch is reachable one survey later. A switch that is held or quarantined gets no survey, and is shown with the epoch that its agent has.

**A second reader** restarted an agent with its oldest fence file again and again, under load and while controllers were killed and paused. The epoch rose from 6 to 29, and none of 467 answers took it back.
