# After a switch was replaced, an automatic rollback left its machine cut off (TO8)

**Found by** a tester of the operator's tools, at `9596a51bd`.

**How it showed.** An unconfirmed commit removed a machine, the hardware was replaced, and the window ended. The rollback was in force, and the machine got no answers, though it asked for its number.

**The cause.** The new database has no note of the port, so the returning attachment was in doubt.

**The fix.** The ledger has kept that place throughout the window. If it also says that no other tenant is at the port, the port waits for an interface that asks for its number, as it would in a refill.

**The test.** `BoundPortsTest.butNotOneThatItHasToItselfAndWhoseInterfaceAsksForIt`.

**What is left.** If other tenants use the port, the new database can't show that their interface is the one that the attachment was made for. That attachment is barred, and the others are served.
