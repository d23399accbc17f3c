# A commit beside a silent switch got only 503s (FS4)

**Found by** a model that ran release 0.9.0 at full size. It was seen once, and its logs are gone, so this cause is found by reading and may not be that run's.

**How it showed.** Beside mute leaves, a wide commit with a time-out of 3 s had no outcome for 66 s.

**The cause.** A commit is judged only when its tenant has no open wave. Until then its time counted as lost, even if a switch that it needs was silent all along. If that took a quarter of its time, which is 750 ms here, it got a 503 and not a refusal. Behind a tenant's other slow waves, every repeat fared the same.

**The fix.** The time behind the tenant's own waves counts against a switch that is then found in the way, as far as it was silent. We first counted all time since the commit came. `QueueTest` rightly failed that, since a wait in the controllers' queue is their lateness.

**The tests.** `LateCommitTest.aCommitBehindOthersIsRefusedForASwitchThatHasBeenSilentAllAlong`, which got five 503s in five attempts.

**The cost.** None. A commit still gets a 503 if it loses a quarter of its time in the owner's queue, to the spacing of a busy tenant's waves, or while its controller stands still.
