# Collecting a switch's last tracked version dropped packets (3-R5)

**Found by** a model testing rollouts.

**How it showed.** On Open vSwitch, 197 of 80,283 packets of the version in force were lost in 60 collections.

**The cause.** The tracker's fixtures were deleted in the bundle that took the tracker out of table 1. Cached flows still sent packets through it, and those found no way back.

**The fix.** From level 7 every switch has those fixtures for good. They include the ones of the earlier form, or the raise would lose packets in the same way.

**The test.** `ConnectionOpenersTest.whatCachedFlowsNeedOutlastsTheLastTrackedVersion`.

**The cost.** The fixtures are also on switches that track nothing.
