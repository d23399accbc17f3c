# Step 1 of a move cut the machine off from its own switch (3-N1)

**Found by** a model testing tenant networks.

**How it showed.** From the moment that `db` had a second place, no endpoint on its first switch could open a connection to it. Open vSwitch logged "over max translation depth 64".

**The cause.** The fixture that commits a new connection resubmits to its own table, and relied on `ct_clear` to end that. After the `clone` that makes the copy, Open vSwitch restores the packet's state, but believes that it is cleared, and skips every further `ct_clear`.

**The fix.** From level 7 a register's bit ends the loop (`TrackerFlags.ENTERED`). The fixture that clears SCTP's state runs before any clone, and is as it was.

**The test.** `ConnectionOpenersTest.aNewConnectionReachesBothPlacesOfAMachineFromItsOwnSwitch`.

**The cost.** At level 6 the bug stays, since the release before would take other fixtures for drift.
