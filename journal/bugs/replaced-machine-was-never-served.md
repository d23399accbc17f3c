# A machine that replaced another while its switch was away was never served (AB7)

**Found by** a tester, with a dead agent on Open vSwitch, at `9596a51bd`.

**How it showed.** A machine was removed and unplugged, and its successor was plugged in at that number and committed. After the agent's return the commit was in force, and the port stayed bound to the interface that had gone.

**The cause.** The switch never saw the version without the attachment, so nothing freed the port. A wave that removes and adds a place hid the same from a healthy switch.

**The fix.** [The ledger names the tenure that the switch has missed](../decisions/missed-tenures.md). The agent then reads the interfaces again, and frees the port if its interface has gone.

**The tests.** `BoundPortsTest.aMachineThatHasReplacedAnotherUnseenIsServedButNotTheOneAfterIt`, and `MissedTenuresTest`.

**The cost.** It needs format level 13, and the successor must ask for the port's number.
