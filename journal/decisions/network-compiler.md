# Compiling networks so that a small edit is a small change
<!-- topic: For operators -->

## The problem

A commit costs what it changes, needs room for it, and waits for every switch that it changes. So a
compiler whose output shifts when its input is nudged undoes the design: a one-line edit would become a
500-switch commit, on tables that are 85% full. Three things make ordinary compilers shift.

## Rule order

The obvious output gives each line of the file a priority by its position. A rule's identity includes its
priority, so inserting one line deletes and adds every rule on one side of it, on every switch with a
sender. Gaps in the numbering put that off, but need memory of the last numbering, so the same file would
compile differently depending on its past. Neither was built.

Instead the order is resolved at compile time, for each pair of endpoints. The lines that concern a pair
can tell apart only a few kinds of traffic: all, a protocol, a source port, a destination port, both. Each
kind gets its verdict from the first line that covers it, and a rule only if that differs from the wider
kind around it. The priority says how specific the rule is and nothing else. Shadowed lines cost nothing.

The price is that a rule no longer points at a line, and that there is a rule for each allowed pair. That
is quadratic for `any` to `any`.

## Where to filter

Only at the port where a packet enters. Past it, rules match the destination alone and form one tree for
each destination, shared by all senders. An edit to the rules then touches the senders' switches, and the
spines only when a path is first or last used.

A waypoint looked as if it needed a mark in the packet, since in a Clos the way there and the way on cross
the same spine. It doesn't: the first only gets nearer to the waypoint and the second only further, so no
link carries both in one direction, and the ingress port tells them apart. That argument fails for a chain
of waypoints, which is why the format has none.

## Choosing among equal paths

A hash modulo the number of next hops moves most paths when one hop goes. The least loaded hop depends on
other tenants, so applying an unchanged file could reroute it. Rendezvous hashing does neither: each hop
gets a hash of tenant, destination and port, and the highest wins. It ignores load, so a tenant can be
refused for a full spine while another has room; `avoid` is the way out.

## Measured

On a Clos of 2,400 switches, every endpoint on its own leaf, `any` to `any`. One run on a busy shared machine.

| endpoints | rules | compiling | entries changed by a deny inserted at the top | by one more endpoint |
|---|---|---|---|---|
| 10 | 347 | 0.3 s | 1 | 64 |
| 50 | 6,374 | 0.3 s | 1 | 273 |
| 500 | 443,821 | 5.4 s | 1 | 1,534 |

Of 400 tenants with the same two endpoints, 51 crossed one of the sender's 8 aggregation switches.
Draining it changed the rules of 51.

`CompilerTest` draws 1,000 networks with nested prefixes, replies and waypoints, and compares what the
rules do to packets with a direct reading of the file.

## Where it runs

In the command line, not the controller. The ledger then stores rules, and a new release can't change what
a switch should hold. The cost: the stored source is the client's word, and draining a switch moves nobody
until each network is applied again.
