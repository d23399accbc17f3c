# A step of all clocks ended confirm windows early (Y14)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** The three clocks stepped two hours ahead, 4 s apart. Four of six commits with a window of ten minutes were rolled back after 30 s.

**The cause.** The step itself causes handovers, and a new owner ends a window by the agreed time.

**The fix.** `ClusterClock` notes when the agreed time last stepped ahead of its stopwatch, and tells the other controllers, so that one which restarts knows too. The agreed time ends no window before a whole length has passed since then. The ledger's age ends it meanwhile. An inherited wave whose deadline the clocks have stepped past is begun again. To go by the age alone was rejected, since it stands still in an outage, after which a rollback is due at once.

**The tests.** `WrongClockTest.aStepOfAllClocksEndsNoConfirmWindowEarly`.

**The cost.** Such a window may end up to 20 s late. A step while all controllers are off still looks like an outage, and nothing can tell the two apart.

**A restart of all at once** at first forgot the step. The owner of shard 0 now keeps its time in a setting (`ClockStepRecorder`), which takes one record and no format level. `WrongClockTest.norDoesItIfAllControllersThenRestartAtOnce` shows it.
