# A rollback during a reboot closed another tenant's port (3-T63)

**Found by** a model testing the operator's tools, at `a963ec6e`.

**How it showed.** A port had passed to another tenant's machine. The first tenant's `rollback` waited for the rebooting switch, succeeded, and left the port closed to both.

**The cause.** The agent asked its tables whether the port was in use, and the rollback had overtaken their refill.

**The fix.** It also asks the write, which lists the ports that the ledger has in use.

**The test.** `BoundPortsTest.aRollbackThatOvertakesTheOtherTenantsRefillIsDeclinedToo`.

**The cost.** None.
