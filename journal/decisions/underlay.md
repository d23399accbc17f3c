# The underlay is made of flow entries, and changes outwards from each target
<!-- topic: Agents and switches -->

## The problem

A cut link dropped all that crossed it until a person committed each tenant again. `towards` needs routes that all tenants share, which switches repair by themselves.
They must be fenced, watched for foreign writes, put back after a restart, and left alone by takeovers.

## No groups

The plan was OpenFlow's select and fast-failover groups. Open vSwitch's `bundle_load` does the work of both inside a flow entry: it hashes the connection over the ports that are live by carrier and BFD,
and writes the chosen one into the metadata, or 65,535 if there is none. Table 7 already dispatches on that.

| | groups (reasoned, and tried by hand earlier) | `bundle_load` (chosen) |
|---|---|---|
| A foreign write | No monitor tells of it | The flow monitor |
| Atomic with flow entries; read back at a takeover; put back after a restart | All new code, in the agent and the built-in switch | They are fixtures, so nothing was added |
| Hashes UDP's ports | Only with OpenFlow 1.5 or an extension | Yes |
| Cached flows | A few for each group | **One for each connection**, wherever there is a choice |

The last row was the price, until routes came to [hash only a sample](sampling-connections.md).

## Three layers in place of turning back

Turning a frame back once fails in three tiers: when the target's spine dies, every core of that plane is a dead end, and the way out is two hops back. It fails in a ring too.
So two bits of the tag name one of three layers, each a whole routing table. Layer 0 has the shortest paths. Layers 1 and 2 each stay away from half of the target's neighbours.
A switch that has no live port in one layer moves the frame to the next. It never moves back, so no frame goes round, and no entry depends on the input port.

`RoutePlanTest` fails each link and each switch in turn, and follows every choice of a hash. In Clos fabrics, rings and a torus, nothing on the way to a leaf is left to the controllers.
We had first asserted that for every target, and it is false: in three tiers some ways to a spine or a core have no detour. In random graphs of 16 switches and 25 links, 139 of 820 failures leave some pair without a way.
Exactly disjoint trees would close that gap, but take a search for each target, whose routes don't aggregate.

If no port is live in the last layer, the frame leaves by one anyway. A switch that stalls for 60 ms finds all its BFD sessions down, and must not drop for that.

## The order of a change

The search gives each route the step at which it was found, and switches get their routes in that order. A new route thus leads only to switches that have new routes.
That holds whatever they had before, so a successor needs no record of a change that was under way, and the ledger holds only the labels. A switch to which no way is found keeps what it has.
For the same reason, a switch that has a route vouches for the whole path, and its agent simply declines a prepare that has none yet.

## Which switches are targets

| full size: 2,388 switches in three tiers | routes | most on a switch | CPU to plan |
|---|---|---|---|
| Every switch is a target (`3405e6c0`) | 1,486,430 | 2,589 | 1,040 to 1,486 ms |
| **Only the pods that rules name**, here all leaves | 160,227 | 162 | 184 to 649 ms |

We had guessed that routes to spines would aggregate as those to leaves do. Each has its own last hop, so they don't. The search takes 64 targets at once, a bit each.
Switches with the same first neighbour get consecutive labels, so a pod is one range.

A rule stores its target's name and label. The name is for operators and rollbacks, and the switch gets only the label, in bits of the output that no port has.

## Collection

A version with `towards` names no links, so [the routes are swept](sweeping-the-underlay.md).

## Measured

`scripts/measure-failover 2`: Open vSwitch 3.1 in user space, veth, 4,000 frames a second over 64 connections, on a machine with a load of 50. Times are from the first lost frame to the last.

| ms | beside commits | with no controller |
|---|---|---|
| The near link loses its carrier | 3.5; 3.5 | 7.2; 1.5 |
| The far link does | 0.2; 1.8 | 5.0; 5.5 |
| A spine freezes | 55.8; 46.0 | 50.2; 45.5 |
| A spine drains | 0; 0 | |

None of 84,000 frames was mixed. **On the kernel datapath, BFD and failures are untested.** In [the emulated guest](kernel-guest.md), with two equal links, BFD flapped throughout, and our limit of 8 minutes ended the run after 48 commits.
A shorter run with `bfd:enable=false`, 10 commits and no upgrades passed: two tenants on `towards` lost none of 2,630 packets.

## Network files and drains

A file compiles to `towards` unless it has `avoid` or `explicit`. We expected a waypoint to need a mark, since explicit paths tell the two legs apart by their ports. It needs none:
an edge's filters all name a port, so a carried packet meets only the rule for its destination. Tests of how explicit paths spread, stay and meet blocks now ask for `explicit`, and assert what they did.

`fabric drain --wait` asks the neighbours' agents which targets still leave by those ports, so any controller can answer, and the answer is of the tables.

It plans each file before it commits it. A file from before level 6 would get address checks and tracked connections too, which a drain must not do unasked.

The first run of the workload `paths`, with 24 switches, **failed** with 465 leftover rules and no other finding. [Later runs](../runs/paths.md) have a record of their own. The lab read a label's lowest bit in a route's match as part of a tenant's number.

## What the simulation found

- Seed 21: after a reboot, routes were rewritten before the tables had their limits back.
- Seed 111: a commit that waited for its target's label was not judged again, since that record changed no revision that it watched.
- Seed 911: with the only link removed, commits towards the far switch began, were declined until their deadlines, and held up their tenant. They now wait without beginning.
  That still happens if the link is in the fabric and has never worked.
- Seed 2746: a drain allowed for a frame that passes every switch in all three layers, and took 1.7 s among eight switches, so a backlog that needed table space did not clear in 30 s. A frame leaves
  the first layer only where its path is cut, so a drain now allows for that layer alone.
- Seed 2851: a stranger deleted a link's entries of the underlay, the link then closed, and they were not put back. They now stay under the entry that closes it, like the link's others.
  The check also learnt that a last resort's entry belongs to its link, and goes when a survey removes that.

## Size

| all leaves are targets | links | flow entries | most on a switch | CPU to plan, cold, on a busy machine |
|---|---|---|---|---|
| 2,388 switches | 40,131 | 710,565 | 744 | 0.8 s |
| 24,079 switches | 1,279,200 | 18,884,493 | 2,155 | 29 s |

A change [repeats only some of that](replanning-routes.md).
At full size, draining one spine changes the routes of 1,627 switches, by at most 9,869 orders in 13 rounds. That was counted, and not timed.

| a file with a machine on each of | entries, and switches, with explicit paths | on the underlay |
|---|---|---|
| 4 leaves | 88 on 27 | 64 on 4 |
| 50 | 6,271 on 1,205 | 3,100 on 50 |
| 200 | 82,143 on 1,418 | 42,400 on 200 |

The time that this saves a wide commit was not measured.
