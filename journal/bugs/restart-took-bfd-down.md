# An upgrade of Open vSwitch lost the underlay's traffic (3-X1)

**Found by** a model testing the kernel datapath, at `9af0c8e3`.

**How it showed.** During `hitless-restart-ovs` on a leaf, a steady flow to it lost 300 of 1,515 datagrams.

**The cause.** BFD stops with the daemon. The spine then sent by a later layer of its routes, and the leaf's kernel had no cached flow for that tag.

**The fix.** The command has each session announce that it may be silent for two minutes, starts the next daemon with BFD off, and puts the settings back at the end. It does so for a bridge
with tenants' rules, or with a route that has no detour. Traffic goes around any other, as before.

**What we didn't do.** `forwarding_if_rx` lasts only 2 s at our interval. A longer interval alone is not enough, since the next daemon's first packet says that it is down.

**The test.** `audit.kernel` has a neighbour with daemons of its own, whose session must stay up through the restart.

**The cost.** The restart takes a second longer. Meanwhile a cut of those links is noticed only by its carrier, or by its silence. At the end each session goes down once, for a second or two,
in which frames take the last resort.

**What is left.** A crash of `ovs-vswitchd` announces nothing, and costs what it did.
