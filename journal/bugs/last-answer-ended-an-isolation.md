# A switch's last answer ended its planned isolation

**Found by** a full-size run of `cloud` on this release.

**How it showed.** Six leaves were isolated and switched off. Within a second three of them were no longer isolated, and stayed so until they were found dark 13 s later. Nine commits that needed them were refused.

**The cause.** This is read from the run's gauges and the code, and shown in a test. The owner of shard 0 records that such a switch has gone, after which a survey's right answer takes it back. The ledger's records go ahead of the agents' reports.
So another controller that was behind read that record first, and then the switch's answer from before the loss of power.

**The fix.** The answer to a survey that was sent while the switch awaited its reboot takes nothing back.

**The test.** `IsolationTest.itsLastAnswerBeforeAPlannedRebootDoesNotTakeItBack`.

**The cost.** `switch return` may take one more survey, which is 0.2 s.
