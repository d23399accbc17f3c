# The Neutron driver compares, and remembers nothing
<!-- topic: For operators -->

## The problem

A cloud drives its network through Neutron, and hitless had no driver. A trial of 78 lines sent a project's whole file for each change. It held a lock that only one process knew of, took egress to be open, and invented port numbers.

The options below were reasoned, and only the chosen ones were built.

## How a change gets there

| option | verdict |
|---|---|
| Each hook sends its own item, as the edit that it stands for | Two workers can deliver two changes of a port in the wrong order. A crash or a restore needs a comparison anyway, which would be a second mechanism |
| A journal table in Neutron's database, with one sender | It needs a schema migration and an election, and still a comparison after a restore |
| Send the whole file each time | It compiles the whole tenant for each boot, which takes 4 s at 10,000 machines |
| **Read the tenant, then Neutron, and send the difference with `baseVersion`** | Chosen. A call, a restart and a restore all run the same pass |

The order of the two reads is the proof. A commit that wins was made from a state of Neutron that was read after the commit before it, so states never go back.
Conflicts return, which edits were made to avoid. But the winner carries the losers' changes too, and a pass ends as soon as its own items are right.

One race is left by that argument. A rule is made and deleted at once, and the second pass finds nothing to send, since the first has yet to commit. So a pass reads Neutron again after its commit.

The pass runs inside the API call, and not in a thread. Under a web server a worker's threads don't run between requests, and a caller gains a promise: the change is in force when the call returns.

## When the cluster refuses

One refused item would stop all changes of its network, the removal of rules too. So a refused edit is sent in parts: first the rules, with the machines whose profiles change, and then the other machines. A part that is refused is halved until the item is found.

- At first every pass did that. With 4,000 ports and a token's share of the tables used up, each call to Neutron spent its whole 30 s on the ports that didn't fit. A call now insists only on its own port, and the sweep tries the rest in random order.
- One edit with 9,000 new ports never got through in 10 s, on three crowded cores that ran the whole lab. An edit now sets 1,000 machines at most.
- Rules were first named for their contents, so a boot with a new profile removed every rule and added another. A tester stopped one agent and changed a port behind it. The next such boot was split, its removals were committed, and its additions never were: the network had no rules until the agent returned. I had checked that no part allows too much, and not that none allows too little. A rule is now named for its two permissions and changes in place, so a removal is always something that Neutron has taken away.

## What it costs

These are the processor seconds that Neutron and the driver together spent on creating and deleting one bound port, on a crowded machine.

| ports in the network | four runs |
|---|---|
| 1 | 0.6 to 0.9 |
| 1,000 | 1.9 to 5.8 |
| 3,000 | 2.9 to 6.3 |

The slow runs came just after Neutron's start, beside its first sweep. One of those calls took 18 s, and I didn't trace why.
So a pass costs what the network holds, and only its commit costs what changes. Each pass reads all of the network's ports twice.

Parsing a file of 10,000 ports took 1.6 s for each call. With each port's line cached it takes 0.09 s.

## Both ends must allow a packet

A network file has one list of rules, and a side of a rule can't be the intersection of two groups.

| option | verdict |
|---|---|
| Deny what egress doesn't allow, and then allow ingress | "Not TCP" takes 254 protocols |
| A second list of rules in the compiler | It doubles the stages, of which replies already take half, and changes a format for one client |
| A group for each intersection | A new rule rewrites its machines' lines, and lines grow with the rules |
| **One group for each combination of security groups, and a rule for each pair of permissions** | Chosen. An intersection is a list of such groups |

Equal rules of different security groups count as one permission. Nearly all groups have the same two egress rules, so the product is about as long as the list of ingress rules.

A network is the tenant, and not a project, since a project's networks may have the same addresses. With routers, networks that share one would have to share a tenant or be peered.

## What the API lacked

- A tenant's read listed only its troubled ports. With the agent away that list is empty, and every unplugged port would have become `ACTIVE`. `upInterfaces` is evidence that a port is up.
- After a block, the latest version has no file, and finding it takes a search of the history. `withNetwork` has the controller do that, with the code that edits use.

## Wrong guesses

- ML2 calls no driver when an inactive binding is stored or deleted. The first version took the port's id from the web framework's request, and failed, since those calls go through another framework. It now notes the rows that are written.
- Neutron unbinds a port for a moment when Nova sets `migrating_to`, and again when it activates a binding. A driver that serves only bound ports would cut the machine off twice in each migration.
- After a restart, Neutron answered a list of ports with a 500. It relies on a type driver's first query to finish its models, and `local` makes none. The driver now does that.

## Which assumptions it makes false

| assumption | now | test |
|---|---|---|
| Edits carry no base, and never conflict | The driver's do | `test_many_callers…`, `test_passes.py` |
| Edits that a restore lost are sent again by a person | The sweep sends them, a second place included, and deletes a tenant that came back | `test_the_sweep_repairs…` |
| A commit that names its base means to confirm | The driver holds such edits back during a window | `test_an_operators…` |
| The latest version has the file | Not after a block | `test_a_port_that_hitless_refuses…` |

## What is left

- No Nova has driven it, and no Neutron but 21. It reads Neutron's tables by their models, which later releases may change.
- No network of over 4,000 ports has been served, and no sweep of many networks has been timed.
- The tests use the user-space datapath, and Neutron's own server rather than a web server.
- A rule that the cluster refuses for lack of room is only logged, since Neutron has stored it by then and rules have no status.
