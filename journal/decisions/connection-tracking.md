# Replies are tracked, and the tracker is not trusted with fragments
<!-- topic: Agents and switches -->

## The problem

`replies` let in whatever came from the right source port. For UDP that opened every port of the client, so such files were refused.

## What a rule asks

| option | verdict |
|---|---|
| "Established passes", before the rules | A connection would outlive its rule |
| Match the original direction's addresses and ports | 104 more bits in a match. Not needed: a reply's own header is its request's, reversed |
| Match "known to the tracker", in either direction | Under "app may reach the internet", an inbound connection would survive the removal of its own rule |
| **Two bits, `reply` and `related`, beside the ordinary fields** | Chosen |

No action or flag turns tracking on. The agent tracks a tenant while any live version on its switch names either bit. So tracking begins at the prepare, before any packet needs it, and the ledger
stores nothing for it. The agent numbers the zones, and the next one reads them from the entries. A zone is emptied and limited before its first use, which costs that one write four round trips. Other writes pay nothing.

A connection is committed when its packet is delivered, and also when it leaves its first switch. Without the second, a UDP client's edge would take the reply for the opening. Committing
at the lookup would be simpler, but a denied packet would then decide who opened the connection, and a server that spoke first after a restart would be shut out for good.

A network file's reply passes if its request would be allowed now. The compiler mirrors the whole ordered list for that, denials too. A packet that fails as a reply is then judged as a request,
so a wrong or stale entry never blocks what a rule allows by itself.

## Fragments change tenants inside Open vSwitch

The obvious delivery is `ct(commit,zone=Z),output`. On the user-space datapath of 3.1.0, with one such entry from port 1 to 2 and another, in another zone, from 3 to 4:

| a lone first fragment at port 1, and 16 s later a packet at port 3 | frames at 2 | frames at 4 |
|---|---|---|
| `ct(commit,zone=Z),output` | 0 | **2** |
| `clone(ct(commit,zone=Z)),output` | 1 | 1 |

The tracker holds fragments, and gives one that has expired to the next batch that it sees. It then gets that packet's actions, and would reach another tenant's host.

| option | verdict |
|---|---|
| Keep fragments out of the tracker | Large UDP answers would be lost |
| Turn its reassembly off | The same, and for every bridge of the machine |
| **Commit on a copy, and trust only the packet's own bytes after a lookup** | Chosen |

Before the lookup, table 1 writes the tenant into the Ethernet destination, as ever, and the port into the source. One fixture reads the port back. A stray is then judged as what it is. The plan's
return straight to table 2 would have given it the other packet's port, and so let it past its tenant's filter. The plan's `reg0` is not needed.

## Evidence

`ConnectionTrackingTest` sends real frames through Open vSwitch. The simulation's `ConnectionTrial` has two tenants whose numbers want the same zone, and three planted bugs. The checker demands that a
probe is a reply if its request was delivered within 20 s under versions that track, forbids it if no request was ever let out, and otherwise takes either.

Our first version tracked every `replies: true`. Eight tests of the documented commands then failed, as users' scripts would, and a drain's recompiling would have cut idle connections. So a file of 0.2.0
whose replies are all TCP's keeps its rules. The test that UDP replies are refused now holds below level 6, and the warning about other protocols is gone with its test. `RandomNetwork` says
`stateless` for those protocols, and one size test of `GroupsTest` says `replies: false`, which was its default.

## What is left

- The built-in switch has no time-outs and no reassembly, so no later fragment is a reply there.
- In user space, all zones share room for 1,000 held fragments, which one tenant could fill until [the agent began to watch it](fragment-floods.md). Datagrams in fragments of under 1,200 bytes were lost altogether, so the agent lowers that bound to its least, 400.
- Eight tenants at their limits fill Linux's default table.

## SCTP opened every port

An audit under load saw 349 SCTP packets arrive that no rule allowed. The user-space tracker of Open vSwitch 3.1 knows an association by its addresses alone, so one packet from a to b made
every SCTP packet from b to a a reply. Every test of ours on the real tracker had used UDP, and `ofproto/trace` is told the state.

| option | verdict |
|---|---|
| The compiler leaves SCTP out of replies | It would miss the files that are applied already, and rules in JSON |
| No SCTP reply on any switch | Uniform, but the kernel datapath tracks it rightly, and is what operators run |
| Keep the ports in the connection's mark | One association for each pair of addresses, and OpenFlow can't compare two fields |
| **A fixture that clears the state of such a packet, on a switch whose tracker ignores the ports** | Chosen. The packet is then judged as a request |

A kernel is believed only if it has SCTP's time-outs in `/proc`. No user-space datapath is, since we have no later one to try. `trace --reply` doesn't know the datapath, so a file that tracks SCTP gets a warning.
