# A link carries packets only while its far port echoes (3-E1, 3-T59)
<!-- topic: Agents and switches -->

## The problem

Only an agent closed a link. So [a cable that was moved to a host while its agent was away](../bugs/cable-moved-unseen.md) carried tenants' packets for as long as the agent stayed away.
A switch can't remember a lost carrier by itself. It can let an entry expire, though, and Open vSwitch can learn that entry anew from a packet.
The hard part is promise 4: whatever expires must never do so on a whole link.

## The choice

From format level 10, on Open vSwitch:

1. The bridge gets two patch ports that lead to each other. One runs a BFD session that nobody answers, so a packet enters the tables once a second with no agent. That is the *tick* (`TickPorts`).
2. An entry sends the tick over each open link. The far tables send it back with their port's address, as the *echo* (`LeaseEntries`).
3. The right echo learns the link's *lease*, which lasts 13 s and is the only entry that outputs to the link. An echo that comes later learns it again, so a mended link opens with no agent.
4. A link requires its lease only once its agent has seen an echo, and no longer if the link answers five questions with no echo between (`LinkLeases`).
5. A running agent renews the lease itself, by a packet-out, once it has heard the right port and has watched the carrier since.

By 4, the raise needs no handshake, and a neighbour that sends no echo costs no packet. By 5, nothing changes while the agent runs: a silent link stays open, as a neighbour under `hitless-restart-ovs` needs.

## The options

| option | result |
|---|---|
| Output only to a live port, by the link's BFD | [Tried earlier](../bugs/cable-moved-unseen.md#what-was-tried-first). It drops on whole links, and passes to a host that reflects frames |
| The link's own turned BFD packets learn the lease, with a secret address for each end | Worked on bare bridges: no packet after 12 s, for a silent host and a reflecting one. Not built, for the reasons below |
| LLDP or CFM as the clock | Read in Open vSwitch's source, and not tried. A far end that runs LLDP swallows the frames, and CFM decides a port's liveness |
| **A clock of the bridge's own** | Chosen. On a bare bridge the patch ports gave 6 ticks in 5 s, and a packet-out with the same `learn` renewed the entry |

The link's BFD would have tied the lease to everything that touches those sessions. Fabrics without an underlay would have needed BFD, and would have reported its states.
A switch that awaits its routes withholds BFD while it already forwards. Operators and adoptions have sessions of their own, and `hitless-restart-ovs` turns sessions off.
None of that reaches a clock on other ports. The price is two more ports on the bridge.

The echo has the far port's address and no secret, just as the answer to an agent's question does. A host that reflects frames gets this end's address put into them, which renews nothing.
A host that works the far address out could keep the lease, but it could answer the agent's questions too.

The lease is 13 s and not 12, because the last echo may be a second old when a pause of 10 s begins.

## Where it meets other features

| it meets | what would go wrong | what holds | test |
|---|---|---|---|
| Drift | Each lease would be deleted as a stranger's entry | The agent passes over expiring entries of table 7 with two cookies. One that is deleted is renewed at once | `LeasedLinksTest` |
| The raise | A link would need a lease before its far end echoes | Rule 4 | `LeasedLinksTest`, whose links are watched through the raise |
| A new agent, or one that was paused | It would renew the lease of a cable that was moved meanwhile | It renews only after it has heard the right port | `LinkLeasesTest`, `LeasedLinksTest` |
| A restart of the switch | Saved leases would expire before the first tick | No link requires a lease after a restart, until its next echo | `LeasedLinksTest`, `audit.kernel` |
| Closed and distrusted links | A lease would output past the entry that closes the link | A packet reaches the lease only through an entry that takes the closing one's place | `OpenVswitchCableTest` |
| The underlay | After a long cut with no agent, BFD could come up a second before the lease, and draw traffic | Turned BFD packets renew the lease too | reasoned; `OpenVswitchCableTest` shows that sessions still come up |
| Adoption | The gate must pass ticks | They are frames on a link like any other | `AdoptionIT` |

## Measured

In one run of a lab with three daemons on dummy ports, all agents were killed. None of 280 datagrams was lost in the next 42 s, in which the spine's daemon and then a leaf's were each paused for 10 s.
The leaf's uplink was then given to a host. That got the last of the tenant's datagrams 12.9 s later, and none in the 7 s after that.
`audit.kernel` lost no packet at level 10, with a restart of Open vSwitch that took 137 s.

## A cable that was put back (3-T59)

A new agent closed a link whose carrier had changed unseen, unless it answered during the takeover. So a slow link that had only flapped lost a round trip of packets.
To leave it open for as long as its lease lasts would have turned a leak that the new agent ends at once into one of 13 s.
So each echo also learns a *pulse* of 2 s. A link in doubt stays open only while its pulse is there, and the next echo or answer ends the doubt.
That lengthens a leak only if the agent returns within about 3 s of the move, and then to no more than that.

## The built-in switch

It has no time-outs and no learning, and a tick on each of its links would load every benchmark. But it knows two facts that Open vSwitch doesn't keep: that a cable has been pulled, and whether it is back at the same far port.

| option (reasoned) | verdict |
|---|---|
| Ticks, learning and time-outs, as above | A frame a second on each link, and still 13 s of leak |
| Compare the far port with the address in the link's entries | The switch would have to know the agent's layout, and would hide every mistake of the agent's about wrong cables |
| **Stop a link's port when its cable is moved, until it is back or the agent has noted the change** | Chosen (`MovedCables`) |

The agent notes each change of carrier by rewriting the link's listening entry, in the bundle that closes the link. So that write hands the port back to the tables, and no new message or format level is needed. Proofs still pass, so the agent can say where the cable leads.
A cable that was pulled and put back before that write is not counted, so the next agent has no reason to close it.
A first version did that only if the switch had no master, and failed its test once. The likely cause is that the switch had not yet seen the agent's connection close.

The tests are `KnownCablingBugsIT.aLinkThatIsMovedWhileNoAgentRunsCarriesNothingUntilItIsPutBack` and the one after it. The test that the next agent closes a moved link now demands that the tables drop the packet, since the switch would stop it anyway.
`CarrierCountsTest` used to expect a failure for 3-T59. Its switch counts a flap and has no lease, so it now asserts the closing.

## What is left

- The first 13 s. Until then a moved cable and a whole link that holds its frames send the switch the same silence, and the second must lose nothing.
- A link of Open vSwitch that has no lease, at level 9 or before its first echo, is closed for a round trip if it flapped unseen and answers only after the takeover. It looks just like one that leads to a host.
- With the agent down, a link stops after 13 s without echoes whatever the cause: the tick ports were deleted, the link is cut in one direction, or the far daemon is gone and its kernel has no cached flow for the echo.
  It opens within a second of their return.
