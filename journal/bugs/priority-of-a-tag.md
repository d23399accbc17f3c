# A tag's 802.1p priority is not carried, and the manual didn't say so (3-T41)

**Found by** a model testing tenant networks.

**How it showed.** A frame that was sent with priority 5 arrived with 0.

**The cause.** The edge takes the tag off, links carry none, and delivery writes a new one.

**It is open.** The behaviour stays, and `docs/agent.md` now states it. The fabric routes, and a router ends a frame's Ethernet header. Rules can match and set the DSCP, which is carried. Carrying the priority would let any tenant choose its class on another host's trunk, with no rule to stop it.

**An attempt failed.** The addresses on a link have no bit left, so a prototype kept the host's tag there, with VLAN 0. Between two real switches that both had it, 3 of 3 frames arrived with priority 5.
With only the first, as in any upgrade or beside an agent that misses the raise, 3 of 3 arrived with two tags, which a host drops. So every switch would first need entries that deliver both kinds of frame, and no edge can know when all have them. That was not built.

**The test.** `ConnectionTrackingTest.aTagKeepsItsPriority` is expected to fail.
