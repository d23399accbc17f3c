# A forced start stayed armed

**Found by** a model reading the start gate. It was then shown with real members in one process.

**How it showed.** A voter that had missed commits was told to force its start while it was alone. Later a voter with an empty disk came up just before the one with the commits, and the two started without it.

**The cause.** Only the opening of the gate ended an override.

**The fix.** One that has let nothing start lapses after a minute, and the answer says so. To refuse it without a majority would break scripts that force first and start the others next.

**The test.** `LostHistoryTest.aForcedStartThatFoundNoMajorityLetsNoEmptyDiskStartTheClusterLater`.

**The cost.** An operator who is slower than that repeats the command.

**A gap in the first fix.** A model testing it on real processes found that it lapsed only at a shut gate, and not at a voter that was catching up. It now lapses unless a cold start has used it: `itLapsesAtAVoterThatWasCatchingUpToo`.
The answer at such a voter still doesn't say that it is waiting.
