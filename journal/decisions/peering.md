# A peering is two attachments that name each other
<!-- topic: For operators -->

## The problem

Tenants could reach neither each other nor a shared service, except by patch ports that an operator made by hand. Those had shown that the idea is sound: a packet is delivered under one tenant's version, and enters again under the other's.
What was missing is who may be joined to whom.

## Who is joined

The options were reasoned, and only the chosen one was built.

| option | verdict |
|---|---|
| The fabric names a pair of patch ports, and an admin's record reserves a VLAN at both ends | It needs a call, a record, a field of the fabric and set-up on the switch. A VLAN that is given out again must never join an old version to a stranger. A restore brings tenants back one by one, so for a moment one end could be the backup's and the other the lost history's |
| The agent makes a pair of patch ports for each peering | They would come after the commit is in force, and the built-in switch has none |
| **Each half is an attachment whose interface is `TENANT>PEER`, and the agent joins halves by their names** | Chosen |

An attachment could already name an interface, get a port from that name, and keep both from other tenants. So the ledger gains one rule: the first name must be the tenant's own. The agent adds one entry for each half whose other half is in its tables, in the bundle that brings or takes either.
Nothing is allocated, so nothing can be given out again, and no order of writes joins the wrong two.

The price is that an admin doesn't approve a peering. The provider's only hold on it is a token's ports and bounds. And a peer is a name, so it passes to whoever next gets that name.

## Chains

With patch ports, seven tracked tenants in a row dropped everything, and so did two with 48 stages each. So a slice with a peering may have 24 stages, and a file lets nothing pass from peer to peer, which a shared service wants anyway.
That is one more clause, above the file's own. Its side comes last among the sides that tell machines apart, so an edit that is read without the peers still finds its kind.

Rules in JSON may still form a chain, as a gateway that translates addresses will have to. A chain that is too long is dropped by the switch, and not refused.

## Which assumptions it makes false

| assumption | now | test |
|---|---|---|
| A packet meets one tenant | It meets one version of each, and the checker follows it | `checker.PeeringTest`, the workload `peers` |
| A switch has 64 lookups for each tenant | Two share them | `agent…PeeringTest`, `controller…PeersTest` |
| A trace ends at a delivery | It goes on, if the token may read the peer | `PeeringIT` |
| Whoever has a port gets what is delivered there | Only the other half does, whatever a rollback, a restore or a deletion has left | `agent…PeeringTest`, `controller…PeersTest` |
| Whatever enters at a port comes from an interface | No interface gets in by a peering's number or its name | `agent…PeeringTest` |
| A guard sees a packet once | Once in each tenant | `PeeringIT` |
| An endpoint can have a second place | A peer can't, so moving takes a commit of each side | `PeeringIT`, `controller…PeersTest` |
| Every attachment can be steered | A tenant with a peer is not moved | `AdoptionIT` |
| An edit of a machine needs no other endpoint | The peers' clause is absent from its excerpt | `RandomEditsTest` |
| An Ethernet address names a host | All halves have the same | `RandomEditsTest` |

The last was a wrong guess. `EndedLeases` took a half for a machine with the same address whose DHCP had ended, and gave it that subnet.

## What is left

- The kernel datapath has not been tried. A second tester took a peering through new agents, a block, isolation, a restore and a reboot on Open vSwitch, by hand. The simulation has no peerings, and the audit doesn't know them.
- A token that may not read the peer learns only that its packet is handed over. To say more, the controller would have to trace it.
- The checker lets any probe of a tenant with a peer pass for a reply or not, as it does where tenants share attachments.
- A peering has one switch, and moving it loses packets.
- A half that is removed and added again within 12 s can get another port, if another interface has freed its preferred one meanwhile. Packets may then be lost until the old version has gone.
