# What an IP fragment means to a rule
<!-- topic: For operators -->

## The problem

In Open vSwitch's default mode every fragment, the first too, has ports of zero, and the built-in switch copied that. A review
sent a TCP segment in two fragments through a deny of its port, and saw a UDP datagram of 2,000 bytes miss an allow. No test had
ever sent a fragment through a policy.

## The options

Only the last was built. The others fail a requirement, whatever they would measure.

| option | why not |
|---|---|
| Drop all fragments | Large DNS answers and IKE stop working |
| Reassemble with connection tracking | State for every tenant on every edge, which a host can fill, and which no bundle replaces atomically |
| Pass all later fragments of a tenant | Endpoints with nothing allowed between them could talk in fragments |
| **Match the first fragment by its ports, and let rules name later ones** | |

The compiler adds one rule for each pair of endpoints and protocol that is allowed only by port. The agent adds no entry to the
rule table, so the workloads' counts are as they were.

## What we had to decide

- **`false` is a condition**, as 0 is for the other fields: it matches all but later fragments. A port implies it, and is stored with it,
  so that ambiguity, the flow entries and `trace` need no special case.
- **The packed rule was full.** The field lies where the ports would, since a rule with a port can have only one value for it.
- **A short first fragment has ports of zero**, and a switch has no other way to show it. Two fixed entries drop first fragments of TCP
  and UDP from port 0 to port 0. So a real datagram with those ports passes only whole. Open vSwitch also wants the whole TCP header
  before it reads the ports, which is what RFC 1858 asks for.
- **Overlaps.** Ports are in a datagram's first eight bytes, so only another first fragment can overwrite them, and that one is judged by
  its own. A fragment at offset 1 can change TCP's flags, unseen. `opensConnection`, which came later, would have to drop it, and OpenFlow can't. That is by reading, and was not tried.
- **The mode is lost when Open vSwitch restarts.** We expected a window in which denies leak again. But in the default mode every first
  fragment has ports of zero, so the same two entries drop them all until the agent is back. `OpenVswitchTest` shows this.
- **The built-in switch starts in the default mode too**, so that a lab notices an agent that forgets to set it.

## How it is tested

`DifferentialTest` gives both kinds of switch the same fragments in every mode. `FragmentsTest` compares verdict and path under random
network files. The audit's contract sends frames of its own, and all five of its tests of fragments failed on `5f346d6`. Two thirds of the
simulation's packets are fragments, and two planted bugs concern them.

## Later fragments of a denied datagram

They reach a host that has another port of the same protocol open to their sender. We looked for a way to stop them, and built none.

- Two datagrams of one sender, one to an allowed port and one to a denied one, can have later fragments that are equal in every bit, and those may come first. A switch that holds no fragment must treat both alike, so it passes both or breaks the allowed datagram. That covers every untracked tenant, the built-in switch, and a [banned](fragment-floods.md) sender.
- Open vSwitch's user-space tracker does hold them. We thought that a rule could then ask for the port of the reassembled datagram, and it can't, as the attempts below show.
- It would deny the sender nothing. It may send the very same bytes as part of a datagram to the open port, and the host hands no program a datagram whose first fragment was dropped.

### Three attempts on the user-space tracker

Each ran as hand-written entries on a bare bridge of Open vSwitch 3.1.0, with UDP port 53 allowed and 54 denied. The numbers are the fragments that arrived, of a datagram's three.

| attempt | allowed | denied | why it failed |
|---|---|---|---|
| As it is | 3 | 2 | |
| Write the connection's port into the later fragments | | | The switch refuses the entry, since such a packet has no ports |
| Match the connection's port, directly or through a register | 1 | 0 | A later fragment comes out of the tracker with its connection's addresses and protocol, and with ports of 0. The parser copies those only beside a transport header |
| Send what the rules allow through the store a second time, and deliver only whole datagrams | 3 | 0 | It loses allowed datagrams that arrive today |

The last does stop them, but makes every allowed fragment depend on the store at its receiver's edge. With a short fragment in its middle, 0 of 3 arrived where 3 do now. And a denied datagram's fragments stay in the store until they expire, so with a store of six, four denied datagrams stopped an allowed one altogether. All tenants share the real store's 1,000 places. That trades fragments which a host discards for lost packets, so it was not built.

The connection's mark can't carry the port either, since a datagram's fragments leave the tracker together, before any rule has let its connection be committed. By our reading the kernel's tracker hands the rules the whole datagram, so that a tracked tenant there is spared already. That was not tried.

`aDeniedDatagramsLaterFragmentsReachNoHost` is expected to fail.
