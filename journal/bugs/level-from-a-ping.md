# `apply` took the format level from a controller that was starting

**Found by** a tester of [the fix of K8](replies-opened-connections.md).

**How it showed.** At level 5, one controller was starting, and the client's path to another stalled now and then. Four of six applies of an unchanged file warned of level 4 and succeeded.
A SYN from the server's port then reached any port of the client.

**The cause.** The level came from a ping, which a controller answers before it has read the ledger.

**The fix.** A ping that names less than 5 is not believed. The command then asks for the cluster's status, which is read from the ledger.

**The test.** `ApplyLevelTest`, whose first case fails without it. In the tester's script none of six applies opens the port.

**The cost.** Below level 5, one more call for each network file. It takes half a second if a controller is silent.

**A second reader** only read it. A ping can name too low a level, and never too high a one, so asking again for a low one is enough.
