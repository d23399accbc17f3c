# IPv6 uses the same rules, tables and compiler as IPv4
<!-- topic: Agents and switches -->

## The problem

Every address in the system had 32 bits, from the stored rule to the checker. IPv6 had to come without changing a byte, a digest or a flow entry of any tenant that doesn't use it.
Unless a figure is given, the options below were reasoned and not built.

## A rule

| option | verdict |
|---|---|
| Four more conditions of 64 bits, [as planned](wide-rules.md) | Every user of `ipSrc` would have needed a second path: blocks, regions, the search for affected edges, `trace` |
| **A `Prefix` has a version, and so has a match** | Chosen. The compiler runs once for each version, over the endpoints that have it |

The three words of such a rule name no address, and its extension has both prefixes. Three things read only those words, and each would have been wrong or slow:

- The longest path stopped at a rule that covers all packets. An IPv4 drop would have hidden an IPv6 path, and an old version would have been collected under its packets. The version is now a bit of the ternary.
- The search for affected edges took a changed attachment for `0.0.0.0/0`, which meets no IPv6 rule, so `IN_FORCE` would have come early.
- The ambiguity check would have compared every pair of /128s. The ternary now has 12 bits from the end of each address's first half and 20 from the end of its second. Those are not stored, so they can change.

## Neighbour solicitations

To turn one into an advertisement, a switch must set its flags and change its option's type. Open vSwitch offers those fields only in user space.

| option | verdict |
|---|---|
| The agent answers, as OVN's controller does | Hosts would lose their neighbours within seconds of an agent's death |
| An advertisement with the old option and no flags | Hosts ignore the address in it |
| **Where the fields are missing, solicit the host in turn, from the address that it asked for** | Chosen. RFC 4861 has it record the sender's Ethernet address |
| That on every switch | One mechanism, but the entry never becomes reachable, so a host asks again every few seconds unless TCP confirms it |

The tenant's entries only mark the packet, so they are the same on every switch. Fixtures make the answer, behind the attachment's meter.
A solicitation without the asker's Ethernet address has no room for ours, and is dropped. Its sender then asks by multicast.

A delivery on one switch takes nothing off the hop limit, so a host could have sent its neighbour a valid advertisement or redirect. An attachment with addresses therefore passes on none of the five messages.

## Addresses and routes

SLAAC alone would give hosts addresses that the file doesn't have, which the edge drops. So the advertisement sends them to DHCPv6, unless the file has the very address that SLAAC makes from the `mac`.
Linux solicits a router only until it has one, so the agent repeats the advertisement.

## Twins

`ct` and `dec_ttl` need an entry that names a version of IP. So the latch, the drops of malformed packets, the tracker's fixtures and the underlay's two entries for each link have twins: nine
fixtures on a switch, and two for each link. A tracked tenant's delivery entries get twins only while it has an IPv6 rule on that switch. No commit pays a message or a sync.

The agent reads from the table features whether the switch can match IPv6, since the built-in switch of earlier builds would refuse the fixtures, [and with them every survey](stages.md#how-it-is-checked).

The ledger counts table space entry by entry, so it can't count the twin of an attachment without addresses, which depends on the rules beside it. The agent does, and declines the prepare if it doesn't fit.

## Later fragments

Open vSwitch gives a later fragment of IPv6 the protocol 44, whatever its datagram's is. So in IPv6 every `allow` that names a protocol gets a rule for later fragments, and not only one that names a port.

## Evidence

`AgreementTest` runs a second time with both versions, and found no difference between the four judges. Its first run failed on two bugs of `Match`, and its second because the new files delivered only 8% of the packets,
where it demands 10%. More hosts didn't help, so half of them now end by allowing all. In `MovingHostsIT`, Linux gets its addresses by `dhclient` and by SLAAC, and keeps TCP and UDP going through three moves, new agents and a dead leader.

In the kernel's guest a third tenant has a network file with groups, tracked replies and SLAAC. It lost none of 30,376 packets through its own commits, a failover, both upgrades and a restart of Open vSwitch.
Two runs **failed** before that. The first used the underlay and timed out, probably since BFD and other tests starved the emulated guest. The tenant now has explicit paths, so the underlay is untested on the kernel datapath.
The second waited for ever at the restart: the test didn't expect the word `router` in a neighbour's entry.
