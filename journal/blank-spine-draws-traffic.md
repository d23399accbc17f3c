# A blank spine draws traffic while a neighbour's agent is down (3-J7, open)
<!-- topic: Bugs -->

**Found by** a model checking the promises under load, at `9af0c8e3`.

**How it showed.** A spine rebooted while a leaf's agent was down. About 200 of 4,000 packets were lost, though the other spine was whole.

**The cause.** BFD's settings are in Open vSwitch's database, and its packets pass no table. So a session comes up on a switch with no routes. Only the neighbour's
agent (`ReturningNeighbours`) keeps frames from such a link.

**What we tried,** on two bare bridges of Open vSwitch 3.1, once each. Neither was built into the agent.

| way | result |
|---|---|
| The blank end's agent sets `bfd:cpath_down` until it has routes | The neighbour then stops forwarding. But the session was up 0.9 s after the daemon's start, and an agent that boots with it comes later. The controllers also give no routes over links that are down |
| Each end's session hears only its own packets, which an entry at the far end sends back | The session was down with blank tables, up with the entry, and down once it was deleted. This is the fix left to try |

The second needs a format level, a change of every session at the raise, and the same in the built-in switch. By reasoning, it would also hide a daemon that hangs, since the kernel would go on sending the packets back.

**The test.** `OpenVswitchCableTest.aSwitchWithNoRoutesKeepsItsNeighboursBfdDown`, which is expected to fail.
