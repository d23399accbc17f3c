# A link's answer crashed the built-in switch

**Found by** a tester, in an upgrade of agents under load. It came with [the proof of links](proving-links.md).

**How it showed.** A process of built-in switches died, and 52,311 probes were lost.

**The cause.** The forwarding thread looked for the master among the connections, while the control thread added or removed one.

**The fix.** `Roles` keeps the master in a field that any thread may read.

**The test.** `DatapathTest.aConnectionMayOpenWhileAFrameIsHandedToTheMaster` fails without it. **The cost.** None.

**A second reader** opened 125,460 connections to a switch that had crashed after 7,206, and it ran on. So did the switches in both seeds that had met the crash.
