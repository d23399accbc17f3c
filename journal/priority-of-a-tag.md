# A tag's 802.1p priority is not carried, and the manual didn't say so (3-T41)
<!-- topic: Bugs -->

**Found by** a model testing tenant networks.

**How it showed.** A frame that was sent with priority 5 arrived with 0.

**The cause.** The edge takes the tag off, links carry none, and delivery writes a new one.

**It is open.** The behaviour stays, and `docs/agent.md` now states it. The fabric routes, and a router ends a frame's Ethernet header. Rules can match and set the DSCP, which is carried. Carrying the priority would let any tenant choose its class on another host's trunk, with no rule to stop it.

**A fix** was designed and not built. The addresses on a link have no bit left, so the priority would need a tag there. A switch that has not heard of the raise would deliver that as a second tag, so every slice would need a new form that begins with a series, and new entries of table 6.

**The test.** `ConnectionTrackingTest.aTagKeepsItsPriority` is expected to fail.
