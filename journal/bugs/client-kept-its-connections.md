# The Java client held on to the wrong connections (TC1, TC5)
<!-- topic: Security -->

**Found by** a tester of the limits and the clients, the last of them by reading.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| TC1 | After all certificates were renewed and the old ones revoked, a running client called every controller revoked | Its connections kept the old certificates, and their pings succeeded | It dials again, once a second, while an address shows a revoked one. The first draft kept its channels, which resumed their TLS sessions with the old certificate | `RevokedControllerTest` |
| TC5 | Behind a firewall that forgot its connections, `hitless watch` exited with 4 | Open calls stayed on the dead connection while the new one was ready | They are sent again once a ping has timed out and a later one is answered | `RepeatedChangeTest` |
| An empty disk | A running client would send its token to a revoked controller | A controller that knew of no revocation took back its own earlier objection | Only a controller that is ready takes one back | `RevokedControllerTest` |

**The cost.** After a controller has stalled for 5 s, its open reads and administrators' calls are sent once more. Commits are left alone, since their attempts end by themselves.
