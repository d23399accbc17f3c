# A new voter crashed if the clocks differed a little (3-T12)

**Found by** a model testing the core.

**How it showed.** With clocks 150 ms apart, a listener exited in `Math.clamp` when it was made the fourth voter.

**The cause.** A promotion passes through a list without the newcomer. It then compared four clocks by a majority of three members, and got a range that ended before it began.

**The fix.** The majority is of all whose clocks can count, its own included.

**The test.** `ClusterClockTest`.

**The cost.** None.
