# After a reboot, an endpoint without a `mac` got nothing of its open connections (3-N10)

**Found by** a model testing tenant networks.

**How it showed.** UDP came at once, and no TCP segment in 60 s, until somebody opened another connection.

**The cause.** The agent looked for a host only when it saw an opening. Other segments stayed broadcast, which Linux drops.

**The fix.** From level 7 the agent is also shown the segments that are delivered to an address which it hasn't learnt. That includes those that go to the presumed router, or the first host to answer would hide its neighbours.

**The test.** `EdgeAdmissionTest.aSegmentOfAnOpenConnectionHasEachHostLookedFor`.

**The cost.** A third meter. A router without a `mac` sends its agent up to 100 copies a second for as long as it gets TCP.
