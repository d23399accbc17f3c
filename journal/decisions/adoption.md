# Tenants are steered over from another controller, once their verdicts agree
<!-- topic: For operators -->

## The problem

The only way onto a live bridge cleared its tables. Under `ovs-testcontroller` that was 2.8 s of darkness, and the hosts lost each other again 45 s later, when an ARP entry expired.

## Two bridges, and a gate between them

The old controller keeps its bridge and ports, since moving a port interrupts it. Both networks deliver to every attachment, so attachments can be steered in any order, and no step needs a record or an undo.

| option | verdict |
|---|---|
| A patch port on the old bridge for each real port (tried by hand) | Lost nothing, but the old flows' `FLOOD` and `ALL` would enter hitless as from every port, links too. `no-flood` doesn't stop `ALL` |
| **One patch port, to a gate that passes only packets which a steering flow has marked** | Chosen. The old controller also sees only one new port |
| On links, telling our frames by their addresses (tried by hand) | Lost 7,366 packets once stamps had a series. The underlay's labels now look like any local address, such as a guest's |
| **On links, a VLAN of our own** | Chosen. It covers the links' questions, BFD and IPv6 with one flow |

The state is in each switch's database, and `hitless-steer` makes the flows follow it. The agent could have done that, but would need the old bridge's OpenFlow version, and an order and a record for each move.
The price is a shell command to each switch, and one more service there.

## ARP

If hitless answered ARP at once, hosts would learn its address, for which the old flows have no way. Going back would then lose packets until each entry expired. So `move` leaves ARP alone, and `finish` takes it.
After that, `back` keeps steering the frames that are sent to our address. ARP replies are never steered, or a host that is not yet finished could not find one that is.

## Comparing for all packets

Sampling with `ofproto/trace` would take a call for each packet, and miss a hole of one port. So sets of packets are followed through the dumps and through the rules, as binary decision diagrams.
Three operations on those are a hundred lines, so there is no library. The branches of the old flows come in their order of precedence, and so are a list of rules already. An import is then compared like any other policy.

Rules ignore the Ethernet destination, and flows may not. A host is taken to use its peer's, or else whichever address the flows route. Not compared are forged sources, and later fragments that only the rules pass.
A dump doesn't say who the tenants are, so a network file names the endpoints. The result is JSON, since a file can't match source ports. Its rules grow with the pairs of hosts.

## What went wrong

- Under OpenFlow 1.0, Open vSwitch gives a flow with no wildcard the priority 65,535, which no steering flow outranks. `ovs-testcontroller` showed it at the first run. Such a bridge is refused, and the test's controller now uses a wildcard.
- `back` compared the steering flows themselves, and called every verdict unknown. The test had hidden that by accepting unknown verdicts for both tenants.
- We blamed the size of the diagrams for a slow import, and split one walk and reordered the fields, which gained little. The cause was a set that named a bit which its walk had fixed, so it never left the hosts' own addresses out.
- An independent test found that a deleted tenant stayed steered with no sign, and that `move` trusted an edge whose agent was dead.

## Measured

Open vSwitch 3.1 in user space, on three cores of a busy machine. The kernel datapath, ssh, the systemd unit and a cut link were not tried.

`AdoptionIT` with `-Dadoption.staySeconds=70`, so with hosts as Linux has them, moved two tenants in, back and in again under ping and TCP, with tables 85% full. **None of 433,054 packets was lost.**

| `adopt import`, from dumps of 1,009,440 flows on 62 switches | before that set was mended | after |
|---|---|---|
| A tenant of 8 hosts and 184 rules | 5.8 s | not timed again |
| 4,500 such | 2,452 done in 200 s | 45 s |
| One of 200 hosts, which makes 80,000 rules | not done in 200 s | 30 s |

So 180,000 tenants would take about 75 minutes of CPU. On a bridge with 17,000 flows, steering one attachment took 0.43 s, and 600 took 0.64 s. `keep` put 1,855 deleted flows back in 0.5 to 1.0 s, and moved tenants lose packets for that long.
Three minutes of fuzzing, 49,391 dumps, found nothing.
