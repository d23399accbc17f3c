# One tenant's lone fragments no longer fill the tracker's store
<!-- topic: Agents and switches -->

## The problem

The user-space tracker of Open vSwitch holds each fragment until its datagram is whole, or for 15 s. All zones share one store, of 1,000 by default and 5,000 at most.
While it is full no fragment counts as a reply. So 67 lone fragments a second from one tenant cost every other tenant of the switch all of its large replies (K34).

## The options

Only the last was built. The figures of the others are worked out from Open vSwitch's limits.

| option | verdict |
|---|---|
| Keep fragments out of the tracker | It looks nothing up for a fragment, so no large answer could be a reply |
| Take a fragment for a reply when the store is full | Whoever fills the store would pass the filter |
| A meter for each tenant's fragments | It can't tell whole datagrams from lone fragments. To keep one tenant under half of the store it must drop all above about 160 fragments a second, or 2 Mbit/s, from honest tenants too |
| Learn a flow entry for each request | A packet to the daemon and a revision of the cache for every connection, and entries that no bundle replaces |
| **The agent watches the store, and bans the zone that crowds it** | Chosen. It limits no tenant whose datagrams are whole |

`FragmentStore` reads the store's size every 100 ms, on switches where some tenant has a zone. Over 1,000 it lists the store, and bans the zone that holds most for 30 s.
`FragmentBans` then gives that tenant's entries in tables 1 and 6 the match `nw_frag=no`. So its fragments reach neither the lookup nor the commit, from its hosts or from a link.
That needs no further entry and changes no digest, and the next agent reads the ban from the tables.

Nothing can be taken out of the store. So its limit is 2,400, plus what banned zones hold. With a fixed limit of 5,000, a quick flood would fill it before the ban, and it would stay full for 15 s.

## What failed

The first version asked for `dpctl/ipf-get-status -m DATAPATH`. Open vSwitch 3.1 takes only one argument there, so the agent falls back on `-m` alone, which works for a sole datapath.

## Evidence

The test of the known bug cut the store to two fragments, a limit which the agent now sets again. It now runs with the agent stopped. A new one sends 9,000 lone fragments through a real Open vSwitch. The other tenant's replies must pass after each
hundred of the last 6,000. The flooding tenant's whole packets must pass, and its ban must outlast a commit, and be lifted by the next agent with no repair. The simulation has no store of fragments.

## What is left

From level 8 a ban [costs only replies](../bugs/tracker-loses-fragments.md), fixtures carry out the bans, and [a single sender](../bugs/own-leftovers-banned-a-tenant.md) is banned before its tenant.

- A flood of over 14,000 a second fills the remaining 1,400 places between two looks. Others then lose fragmented replies for about two periods, each time that the ban ends. This is worked out, and was not timed.
- Three such floods at once, or five of 70 a second, reach the largest limit, and keep the store full for 15 s.
- Nothing bans while the agent is down, or where 3.1 runs two datapaths. Only a limit for each zone, inside Open vSwitch, would end all of these.
