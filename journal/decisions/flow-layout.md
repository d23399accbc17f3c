# Laying slices out as flows, so that the tables are the agent's memory
<!-- topic: Agents and switches -->

## The problem

A commit should cost what it changes, a restarted agent should rewrite nothing, and drift should show in the digests.
So each flow must follow from the live slice, and the live slice from the flows. The options below were weighed on
paper and tried in `ofproto/trace`. Only the chosen ones were built.

## Generation bits

A bit per *commit* (born rules match it set, dying ones clear) needs generations merged when a middle version is
collected, and the history that gave the bits can't be read from a dump. Instead each distinct slice among the rows has
a bit, and an entry matches "the bits of the generations that lack me are clear". The flows are then a pure function of
the rows and their bits, a rule in all generations has an empty mask and is never touched, and 32 rows need 32 bits
whatever happened before.

That gave one test for "intact": decode the dump, encode it again, and compare. Anything else is *damaged*, keeps
forwarding, and has a digest that no controller expects. No list of kinds of damage has to be complete.

## Smaller choices

| question | chosen | instead of |
|---|---|---|
| Leaving by the ingress port | A plain output, which does nothing there, then one shared entry per port for `IN_PORT` | Two entries per rule, which breaks "capacity counts rules"; or clearing `in_port`, an extension |
| Hop limit | The IP time to live | A counter in a VLAN tag: it leaves the packet untouched, but needs an entry per hop count, since OpenFlow 1.4 can't add |
| A host's address | A delivery table, versioned like rules | Writing it in each rule, so that changing an address would rewrite rules and need room for them |
| Repair after drift | The agent reports it, and a controller sends the slice | Restoring from the agent's memory: a second path, since a restarted agent needs the first anyway. It was [added later](mending-by-the-agent.md) |
| Re-reading | 32 parts by cookie, and the fixed entries | One dump, which holds up writes to that switch and puts all its flows in memory at once |
| The epoch on disk | Appended lines, the highest counts | Replacing a file, which a paused old agent could do late; or a lock, which it could hold for ever |

## What went wrong on the way

- A delivery to "no address" and one to `ff:ff:ff:ff:ff:ff` are the same flow but different entries, so a restart would
  have changed a digest. The flow's priority now tells them apart.
- Deleting every entry that can't be decoded would let one lost version row take a tenant's rules with it. Only entries
  that match no tenant's packets under its own cookie are deleted unasked.

The properties (incremental equals recomputed, reads back the same, a packet sees its version's rules, any drift is put
right) each passed 20,000 to 30,000 random cases once. `./check` runs a few hundred.
