# What a token gets that names no ports
<!-- topic: Security -->

**The problem.** A tester [reached another tenant's machines](../bugs/token-took-anothers-machine.md) with the tokens that the manual prescribed. Before a machine's first commit, nothing says whose it is: its owner's claim and a stranger's are the same request.
Only an administrator can tell them apart, so each safer default refuses something that the manual of 0.9.0 allowed.

## Options

They were weighed against the testers' scripts, which use tokens as that manual says. None but the last was built.

| option | outcome |
|---|---|
| `token create` demands `--port` | It closes the numbered ports. But every program that makes a token by the manual's first example stops, and the range for interfaces still gives them all |
| A token names no interface unless it lists their ids | It closes the interfaces. Neutron's token stops, and so do five of the scripts |
| Only ids that can't be guessed, such as UUIDs | Four of those scripts stop, and whoever has learnt an id still gets it |
| The hypervisor writes the tenant beside the `iface-id` | No hypervisor does so today, so it would be an option and no default |
| **Beside other tenants, only what an administrator has stated** | Chosen. No script but the attack's stops |

A token without ports is refused at a port that a tenant beyond its names uses, and for interfaces on a switch that such a tenant uses. The first draft refused every shared port, but most fabrics put many tenants' VLANs on one trunk, and all of their tokens would have stopped. So a port that has only VLANs, of several other tenants, still takes another VLAN.
`SWITCH:32768-65000` alone still gives every free interface, since that is what a cloud needs.
Beside numbered ports it gives only peerings, because whoever lists a token's machines doesn't mean all others too. Two teams on one hypervisor get `SWITCH:interface=PREFIX*`, which is an entry of the same list and needs no new field.

## What is left

A token without ports can take a port that nobody uses yet, and the first machine of another tenant on a switch that it had to itself. A token with the range alone can take any interface that is not attached yet. `NeighboursTest` has a test for the first kind that is expected to fail.
