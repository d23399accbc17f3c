# A moving machine gets its packets at both places
<!-- topic: For operators -->

## The problem

One address could have one place, so a migrated machine was dark until the next `apply`: 1.6 to 2.2 s. With tracked replies it would also leave its connections behind.

| option | verdict |
|---|---|
| Admit at both places, and commit again when the machine shows up | Every packet to it is lost for the length of a commit. Reasoned |
| Deliver at the old place while its interface is up, and otherwise pass on | A hypervisor removes the old interface after the machine runs at the new one. Reasoned |
| Have agents copy the tracker's entries | A new stream between agents, and always a little late. Reasoned |
| **The first place passes on a copy of all that it delivers** | Chosen. Nobody need know when the machine changes over, and the second tracker learns from the copies |

## Where the copy is made

We first meant it to be a property of the attachment, which no rule's action would have to know. But the delivery table drops everything for a port whose interface has gone, and that is just when
the copies matter. So a delivering rule has a flag, which fits in a spare value of its DSCP bits. The copy is looked up at a stage of its own. Its way on is then made of ordinary rules, so
collection, drains and table space need no change, and a rule that must match an earlier stage can't copy a copy on one switch.

The second place is an endpoint whose name ends in `-next`. Any two endpoints with one address would have done, but a mistyped address would then send one machine's packets to another.

## A connection that was tracked backwards

The tour moves the client, and then the server onto the client's new switch. Once it also replaced the agents in between, it **failed**: the connection hung for good. The client's new switch had first met
the connection by the copy of a reply, and so took the server for its opener. That does no harm until the server arrives, whose packets are then no replies. Before, the tour had been quick enough for that switch to remember the connection from the server's earlier stay.

| option | verdict |
|---|---|
| Don't commit a reply on delivery | Only its first switch knows it for one, and the tag has no bit left |
| Let a known connection pass in either direction | It would outlive its rule |
| **A packet that the tracker takes for a reply, and that passes only as a request, is committed again with `force`** | Chosen. It also mends what a restart of the client's switch leaves |

Only the rules know why a packet passes, so this is an action, `reopen`. It costs a file with tracked replies two entries on each edge, and its requests one more lookup.

## What is left

- A connection that its client leaves idle through the whole move is unknown at the new switch until the client sends. The machine's replies before that are dropped.
- Under `through`, a link can carry both copies and packets that have yet to reach the waypoint, and no port tells them apart. Such a file is refused.
- `trace` follows the packet, and not its copy.
