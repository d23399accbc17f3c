# A stall made a drain call the only path safe (3-F5)

**Found by** a model testing the fabric.

**How it showed.** `fabric drain --wait` was rightly waiting for a leaf's only spine. The leaf paused for a second, and the command said "safe to unplug".

**The cause.** Routes over a link that was down at that instant were not counted, nor those to a switch with only such links.

**The fix.** A link is passed over only after 12 s down. And before the answer is "nothing uses it", the ledger is asked whether some tenant would lose its last path.

**The tests.** `DrainViewTest` and `DrainApiTest.aTenantsLastPathIsInUseWhateverTheRoutesAre`, which failed without the fix.

**The cost.** A drain beside a switch that has just died takes up to 12 s longer. A last path is never called safe, even if it is cut.
