# A blank spine drew traffic while its own agent or a neighbour's was down (3-J7, 3-F2)

**Found by** a model checking the promises under load, at `9af0c8e3`.

**How it showed.** A spine rebooted while a leaf's agent was down. About 200 of 4,000 packets were lost, though the other spine was whole.
If the spine's own agent stayed down, [the controllers routed over it again](silent-spine-lost-its-routes.md).

**The cause.** BFD's settings are in Open vSwitch's database, and its packets pass no table. So a session came up on a switch with no routes. Only the neighbour's
agent (`ReturningNeighbours`) kept frames from such a link.

| way | result |
|---|---|
| The blank end's agent sets `bfd:cpath_down` until it has routes | On bare bridges the session was up 0.9 s after the daemon's start, and an agent that boots with it comes later |
| Each session hears only its own packets, which an entry at the far end sends back | It worked on bare bridges. By reasoning, every session would go down at the raise, and the kernel would go on answering for a dead daemon |
| **Each packet is turned back by the far tables, then by its own, and only then reaches the far session** | Chosen. It needs both daemons and both tables, and a running session changes nothing but its destination address |

**The fix,** from format level 8, in a fabric that has an underlay.

- A switch has the two entries of a link (`BfdEntries`) once it has all its routes and that link is proven. Saved flows have them behind the latch.
- A session sends that way once the far agent has said that it has the entries (`TurnedBfd`). The setting outlasts a restart, and one end's is enough.
- The controllers give no routes over dead links, so the blank switch's agent says that it withholds BFD, and they then go by the proofs alone.
- They used to tell a switch with no working link that no more routes would follow. They now say so only when it reaches as many targets as each neighbour, and say it again if that order was lost.

**The tests.** `OpenVswitchCableTest.aSwitchWithNoRoutesKeepsItsNeighboursBfdDown`, `BlankSpineTest`, and one of `SwitchProcessTest` for the built-in switch's imitation.

**The cost.** Two entries for each link, and each BFD packet crosses its link three times. A rebooted spine carries traffic a second or two later. One that reboots while
the fabric is split keeps BFD down until it reaches as far as its neighbours, and is meanwhile used only as a last resort.

**Beside an adopted bridge's BFD** a session has another address, since the usual one is taken. The agent notes `bfd:turned-by-hitless` when both ends have the entries, and within 5 s `hitless-steer keep` has the gate readdress the packets, before the first turn and after the second.
That takes two flows of the gate for each such link, and no format level. `AdoptionIT.noStepThatGoesWrongOrIsUndoneCutsATenantOff` empties a spine under paused agents.

**An operator's own addresses** were kept at first, so a link that had them at both ends was as before. No entry can turn such packets back, since the far session takes them before any table.
From level 10 the agents replace both addresses once they have agreed, except on an adoption's patch ports. By reasoning the session may go down once at that moment, and frames then take a detour or the last resort.
`aSwitchWithNoRoutesKeepsItsNeighboursBfdDown` now runs with such addresses too. It replaces a test that was expected to fail, in which the agents had never agreed.
