# A rollback to an attachment that the switch never saw closed its port (RC1, RC2)

**Found by** a tester, in the record of a loaded cluster on Open vSwitch, at `9596a51bd`.

**How it showed.** One commit added a machine and the next removed it, in one wave or during an isolation. A rollback to the first was answered as in force, and the machine got 0 of 10 packets.
If another tenant had a VLAN on that port, an automatic rollback cut that tenant off too, and one by hand was refused for a false reason.

**The cause.** The switch notes a port's tenants only from the writes that it gets, so the returning tenant looked like a stranger. And a doubt about one tenant closed the whole port.

**The fix.** [The ledger names the tenures that a switch has missed](../decisions/missed-tenures.md), and a doubt bars only its own tenant.

**The tests.** `MissedTenuresTest`, `IsolationTest.aRollbackSaysThatItsSwitchHasMissedTheAttachmentWhichItBringsBack`, `BoundPortsTest.aRollbackToAnAttachmentThatTheSwitchNeverSawSharesThePort` and those after it,
and `PortsIT.aBarredAttachmentIsShownToItsTenantAloneAndATwinOfAnInterfaceToAll`.

**The cost.** It needs format level 13.
