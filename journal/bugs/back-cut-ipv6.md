# `adopt back` cut a tenant's IPv6 (3-T44)

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** After `complete --undo`, `back` exited with 0. IPv4 lost nothing, and IPv6 lost 21 s of packets, although the old flows carried it.

**The cause.** Since `complete`, the hosts' IPv6 neighbour entries had the address of hitless. Of the frames for that address, a returning tenant kept only IPv4 steered.

**The fix.** That flow now takes every protocol. The gate drops the probes among them, of ARP and of neighbour discovery, since an answer would keep the entry for ever. Three siblings came from reading:

- With one switch returning and one not, a host's neighbour advertisement went to hitless, which drops it. Advertisements now stay with the old flows, as ARP replies do.
- `back` gave IPv6 to old flows that have no way for it. That is now a finding.
- The agent's router advertisements passed the gate to tenants on the old flows, whose hosts would then have a router that takes nothing. They pass only for finished tenants.

**What we didn't do.** A twin of the flow for IPv6 would need room, so a full table would refuse `back`.

**What is left.** IPv6 is not compared packet by packet. While `complete` has reached only some switches, hosts on the others can't resolve the IPv6 addresses of hosts on those. `finish` has warned of that, as `uncarried`.

**The tests.** `AdoptionIT.ipv6AndLearningOutlastTheUndoOfACompletion` and `AdoptionTest.ipv6ThatTheOldFlowsWouldNotCarryIsFound`.

**The cost.** After `complete --undo` an attachment takes a fifth steering flow, and the old flows see its neighbour advertisements with `reg15` set to 1. The gate has one more flow for each edge port, and two for each attachment.
A returning host's unicast probes go unanswered even where the old flows would answer, so it returns a few seconds later.
