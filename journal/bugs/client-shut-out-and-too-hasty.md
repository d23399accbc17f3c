# The Java client missed a new authority, and never delivered over a slow link (AC7, AC9)
<!-- topic: For operators -->

**Found by** a tester of tokens and clients.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| AC7 | After the authority was replaced in the five steps, a running client's commits were `Unknown` | It read `ca.pem` once | `AuthorityFile` reads it again whenever a connection fails | `HitlessClientTest` |
| AC9 | At 250 kB a second, `hitless apply` sent a file of 3.6 MB five times and gave up | Every attempt allowed for 2 MB a second | Once an attempt has outlasted its lifetime, later ones allow for the controller's own 128 KiB a second | `DeadlineTest` |

**The cost.** A client that can't connect reads that file for each try. A large commit's first attempt over a slow link is still wasted, since giving every attempt that long would let one that is stuck begin much later. The caller's patience is not extended.
