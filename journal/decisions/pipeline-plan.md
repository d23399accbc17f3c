# One plan of tables, tag bits, registers and groups
<!-- topic: Agents and switches -->

**This is a plan. Only the rule format is built.** Tenant networks, the underlay and provider rules each need a place on the switch. They are planned together here, so that
none takes what another needs. The flows for ARP, connection tracking and an underlay were each tried by hand on Open vSwitch 3.1, but in other places than these. The places are
reasoned from `PipelineLayout`, and have not been run.

[The underlay as built](underlay.md) differs from this plan: it has no groups, looks labels up at pseudo-port 65,530, and uses the two flags for three layers.

## The problem

| place | what is free |
|---|---|
| Tables | None. 0 to 7 are used, and the manual promises the rest to others. Renumbering would rewrite every rule |
| Table 0's priorities | None from 0 to 6. Agents recognise their entries by those numbers |
| Ethernet destination | The top 14 usable bits, and bit 31, since tenants' numbers are positive |
| Ethernet source | None but the local and the group bit |
| Metadata | Table 3 overwrites all of it, so nothing survives from the edge port to the rules |

## Tables: no new ones

| option | verdict |
|---|---|
| Take tables from 8 on, or a high block | Breaks a promise that operators may rely on |
| A stage number in a register, and resubmits into tables 0 and 4 | Every existing entry there would have to learn to ignore it |
| **Pseudo-ports in table 7** | Chosen |

Table 7 already dispatches on the output port in the metadata. No capacity bounds it, every table can go to it, and real ports end at 65,000. So a service is a port number above that.

| pseudo-port | entries in table 7 |
|---|---|
| 65,535 | The underlay: one entry for each label, or block of labels, which goes to a group. The switch's own label restores the tag, and resubmits to table 3 with no input port |
| 65,531 | Source NAT and floating addresses at a gateway |

| feature | its other entries |
|---|---|
| Addresses of an attachment | Built, [with no pseudo-port](arp-and-dhcp.md): table 1 has the sources and the responders. Neighbour discovery belongs there too |
| Untagged ports | Built, as VLAN 4095, which table 6 takes off |
| Connection tracking | [Built](connection-tracking.md). Table 1 sends to the tracker, which returns by table 7 to the stamp. Tables 6 and 7 commit |
| Security groups | Several lookups in table 5, at the source's edge, with `reg2` to `reg10`. The plan had conjunctive matches, which [did not fit](stages.md). No class travels with the packet, so it needs no tag bit |
| Provider rules | Table 2, above the stamps. Only packets from an edge port pass there, and only once, so one bundle is one version of them. [Built](guards.md), with room of their own |
| IPv6 | The same tables. Table 0 needs a second latch, since today's drops only IPv4 |

## The tag

The underlay needs a label for 24,000 switches, which is 15 bits, a flag that says that the frame is being carried, and one that says that it has been turned back. That is 17 bits.

| option | verdict |
|---|---|
| The 14 free bits, as in the trial | 16,383 switches |
| A VLAN tag on links | 12 bits, and it collides with another controller's VLANs while tenants move in |
| MPLS | Open vSwitch recirculates to see behind it |
| **The 15 free bits, and two of the addresses' flag bits** | Chosen. Links are point to point, so nothing learns these addresses |

| bits | meaning |
|---|---|
| Destination: the top 14 usable bits, and bit 31 | The label. It is 0 in today's frames |
| Destination: the local bit | Always set, so that a bridge which is shared with another controller can steer by it |
| Destination: the group bit | The frame has been turned back once |
| Source: the local bit | Clear while the frame is carried. The version and the series are untouched |

With a flag, the two entries for a link in table 0 don't overlap, so both fit in priority 1 below the entry that closes the link. With only "the label is not 0" they would need a priority that isn't free.
Changing the link's entry is one bundle of fixtures, and rewrites no rule.

## Groups, meters and registers

- A `towards` rule writes the label and goes to pseudo-port 65,535. It names no group, because deleting a group deletes the flows that use it, and a tenant's entries must not depend on the fabric's revision.
- A bucket writes a real port into the metadata and resubmits to table 7, so a group can't bypass a closed link. The agent also takes a closed link out of its buckets.
- Groups have the ids from `0x48000000`, one for each distinct set of buckets, and meters those from `0x40000000`. The agent goes on leaving all others alone.
- The tracker and the responders need no register.

## The stored form

Wide conditions go in an extension's identity words ([wide rules](wide-rules.md)): IPv6 prefixes, the IP version, connection state and sets. `towards`, the tracker's commit and an attachment's addresses go in its
value words. The ambiguity check compares only the 35 action bits of the three words, so the first action with value words must make it unpack wide pairs whose packed actions are equal.
OpenFlow's `Bits` needs four more words for IPv6 and one for state and registers. Give the built-in switch those only in tables that use them, since it holds 40 million entries in one lab.
