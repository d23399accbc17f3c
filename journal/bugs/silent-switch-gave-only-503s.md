# A commit beside a silent switch got only 503s (FS4)

**Found by** a model that ran release 0.9.0 at full size. It was seen once, and its logs are gone, so this cause is found by reading and may not be that run's.

**How it showed.** Beside mute leaves, a wide commit with a time-out of 3 s had no outcome for 66 s.

**The cause.** A commit is judged only when its tenant has no open wave. Until then its time counted as lost, even if a switch that it needs was silent all along. If that took a quarter of its time, which is 750 ms here, it got a 503 and not a refusal. Behind a tenant's other slow waves, every repeat fared the same.

**The fix.** A switch that is found in the way counts for as long as it has been silent since the commit came.

**The tests.** `LateCommitTest.aCommitBehindOthersIsRefusedForASwitchThatHasBeenSilentAllAlong`, which got five 503s in five attempts.

**The cost.** None. A commit that gets no turn at all, or whose controller stands still for a quarter of its time, still gets a 503.
