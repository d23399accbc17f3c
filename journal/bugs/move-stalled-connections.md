# A move stalled the machine's TCP connections (3-N3, 3-X6)

**Found by** a model testing tenant networks, and another testing what we assume of Open vSwitch.

**How it showed.** In user space, a connection that had uploaded or was opened during a move, or whose machine moved back, got no complete answer afterwards.

**The cause.** The second switch sees only the client's packets, so its tracker's windows never move, and it misses the server's window scale. It then called the replies invalid.

**The fix.** The agent turns the check of sequence numbers off in user space. It leaves the kernel's settings alone, which also guard the host.

**What we didn't do.** Copying both directions to the second switch is a new mechanism, which one lost copy defeats.

**The test.** `ConnectionOpenersTest.aSecondPlacePassesRepliesToWhatItSawOnlyOneSideOf`.

**The cost.** It holds for every bridge of the datapath. A segment with a connection's addresses and ports is a reply whatever its sequence number, and such a reset can end the entry, and with it the [mark](connection-outlived-its-rule.md).
