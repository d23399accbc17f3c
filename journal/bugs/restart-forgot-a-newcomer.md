# An agent's restart left a port's next machine dark (3-T40)

**Found by** a test of a suspicion in [the entry on bound ports](../decisions/ports-are-bound-to-interfaces.md).

**How it showed.** A machine went, the next was attached to its port, the agent restarted, and the old attachment was removed. The port stayed bound to the interface that had gone.

**The cause.** Only the agent's memory said which attachments had come while the interface was missing.

**The fix.** Their VLANs are noted beside the binding, in Open vSwitch's database, until the port passes on or its interface returns.

**The test.** `BoundPortsTest.aPortPassesToTheNextMachineThoughTheAgentRestartsInBetween`.

**The cost.** A transaction for each commit that attaches a missing port. If the agent dies before it, or the switch reboots with its agent, the port must still be bound by hand.
