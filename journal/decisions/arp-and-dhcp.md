# ARP and DHCP end at the edge, in the tenant's own entries
<!-- topic: Agents and switches -->

## The problem

A Linux host with nothing but an address could not ping. Nothing answered ARP or DHCP, and every port needed a VLAN tag. Rules can't see VLANs, so a host could also send under
the address of its neighbour on the port.

## Where the entries go

The fabric overwrites both Ethernet addresses, so it routes, and every ARP request can get the same answer. That needs no version.

| option | verdict |
|---|---|
| Rules of table 5, made by `Slice.asFlows()` | Versioned and counted for free. But "only these sources" is a negation, so it takes 32 drops for each address or a second lookup, and every judge would see rules that nobody wrote. Reasoned |
| Responders as fixtures behind pseudo-ports, as [planned](pipeline-plan.md) | They share one meter, so one host's flood would end everybody's ARP. A switch without meters would refuse its fixtures, and so all tenants. Reasoned |
| **Entries of table 1 that follow from the stamped version's attachment** | Chosen. They change in the flip's bundle. A tenant without addresses gets none, and no meter |

An address takes three entries: one admits it, one answers its requests, and one ignores requests for it. OpenFlow can't compare two fields, so the third is what keeps an announcement
from being answered, which a host takes for a conflict. Probes come from 0.0.0.0, which is nobody's address. The answer leaves through table 7, because a plain `in_port` would be
the wrong interface once a [bound port](ports-are-bound-to-interfaces.md) has changed its number.

A new agent must read back every live version, but only the stamped one has entries in table 1. So the delivery entry, which is versioned already, carries the addresses and
the subnet in a `note`. DHCP is answered from that. It has no state, so a new agent renews a lease with no controller and no disk.

These entries are not [staged](../bugs/large-bundles.md). A write that changes thousands of addresses on one switch is one large bundle.

## Meters

Each attachment has one, whose id is its port and VLAN. No bundle can hold a meter, so the agent adds it just before, and takes "exists" for success. It remembers none, since a stranger
who deletes a meter deletes its entries too, and their repair would then fail for ever. With the switch's clock stopped, a host that sent 3,000 requests got its burst of about 1,000
answers, and its neighbour was still answered.

The meter bounds answers, not work. No datapath can rewrite ARP, so each request still costs an upcall. A host could cause those before, by varying its Ethernet source.

`ovs-save` saves no meters, and restores a bridge's flows in one bundle. `hitless-restart-ovs` therefore puts the meters back first. After a plain `ovs-ctl restart` the whole restore
fails, and with it other programs' tables. We found no cure: the one meter that no entry names, that of the slow path, is shared by all hosts and by LACP and BFD, and an agent that adds meters races with the restore.
[A cure was found later](../bugs/meters-and-saved-flows.md).

A check with real hosts found two holes in our first version. An endpoint of `0.0.0.0/0` includes the source of probes, so they were answered. And a /24 could not find an endpoint inside it that was on another
port, which `proxyArp` now names.

## On the kernel datapath

The guest's hosts now use DHCP, ARP and tracked replies. The first run lost none of 21,803 frames. The second, on a busier machine, **failed**: 30 of 24,019 frames were missing, though no datagram was. Its restart of
Open vSwitch took 43 s, and only the daemon can answer ARP. The test now counts IP packets in the hosts' stacks, which leaves out ARP, and takes in what a host drops for want of an answer.

The next run **failed** too, and rightly: 12 frames were missing, and 74 IP packets, which a host had dropped itself once its neighbour entry had expired. The kernel has no action that writes
ARP, so we have no cure yet, and it is a known issue. The guest's hosts keep their entries for that one step, as they did before they used ARP. That changes the workload of a test that was right, and mends nothing. Sending each host fresh answers just before the restart
would gain some 20 s, but nobody records what it has asked.

## Endpoints without a `mac`

Linux takes no TCP from a broadcast frame. We wanted TCP to work with every accepted file, and every file of 0.2.0 to stay accepted, and can't have both.
Learning the address would need the agent to ask silent hosts, and nobody answers for the addresses behind a router. So an endpoint in any new form must have a `mac`, and one
in the old form still needn't. [That was mended later](learning-macs.md).
