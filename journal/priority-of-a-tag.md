# A tag's 802.1p priority is not carried, and the manual didn't say so
<!-- topic: Bugs -->

**Found by** a model testing tenant networks.

**How it showed.** A frame that was sent with priority 5 arrived with 0.

**The cause.** The edge takes the tag off, links carry none, and delivery writes a new one.

**The fix.** The behaviour stays, and `docs/agent.md` now states it. The fabric routes, and a router ends a frame's Ethernet header. Rules can match and set the DSCP, which is carried. Carrying the priority would let any tenant choose its class on another host's trunk, with no rule to stop it.

**The test.** None, since nothing changed.

**The cost.** None.
