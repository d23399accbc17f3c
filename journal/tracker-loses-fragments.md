# The user-space tracker loses some allowed datagrams in fragments (3-N7)
<!-- topic: Bugs -->

**Found by** a model testing network files, at `9af0c8e3`.

**How it shows.** A tracked tenant got 0 of 10 datagrams of 3,000 bytes through a Linux router that goes from an MTU of 1,500 to 1,400, and 0 of 40 of 60,000 bytes from a neighbour. Those of 46,000 bytes passed.
What was left in the store then made the agent [ban the tenant's fragments](fragment-floods.md) for 30 s.

**The cause,** as far as Open vSwitch's counters show it. Its tracker takes no middle fragment of under 400 bytes, and holds the others. It also gives back at most 32 fragments at once.

**It is open,** and no fix was tried. A fragment that passes as a request could go around the tracker.

**The test.** `ConnectionTrackingTest.anAllowedDatagramPassesThoughAFragmentInItsMiddleIsShort` is expected to fail. No test has the case of over 32 fragments.
