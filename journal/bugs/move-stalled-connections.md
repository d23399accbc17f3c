# A move stalled the machine's TCP connections (3-N3, 3-X6)

**Found by** a model testing tenant networks, and another testing what we assume of Open vSwitch.

**How it showed.** In user space, a connection that had uploaded or was opened during a move, or whose machine moved back, got no complete answer afterwards.

**The cause.** The second switch sees only the client's packets, so its tracker's windows never move, and it misses the server's window scale. It then called the replies invalid.

**The fix.** The agent turns the check of sequence numbers off in user space. It leaves the kernel's settings alone, which also guard the host.

**What we didn't do.** Copying both directions to the second switch is a new mechanism, which one lost copy defeats.

**The test.** `ConnectionOpenersTest.aSecondPlacePassesRepliesToWhatItSawOnlyOneSideOf`.

**The cost.** A segment with a connection's addresses and ports is a reply whatever its sequence number, and such a reset can end the entry, and with it the [mark](connection-outlived-its-rule.md).

## Other programs' bridges

At first the agent turned the check off whoever else used the datapath, and so weakened another program's firewall. Open vSwitch has no such setting for one zone.

| option | why not, or why |
|---|---|
| Refuse to track beside any other bridge | Nearly every machine with DPDK has one for its uplink, which tracks nothing |
| Turn it off only during a move | A moved connection needs it off for as long as it lasts |
| **Leave it on while another bridge has a flow with `ct`, unless that bridge consents** | Chosen. Only a real conflict costs anything, and the log names it |

`SequenceCheck` looks every 30 s, so a program that begins to track later is without the check for that long. The test is `ConnectionOpenersTest.anotherProgramsBridgeKeepsItsCheckOfSequenceNumbersUnlessItConsents`.
