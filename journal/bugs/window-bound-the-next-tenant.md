# During a confirm window, a port's next tenant got the last one's machine (3-T64)

**Found by** a model testing the operator's tools, at `a963ec6e`.

**How it showed.** A tenant was deleted with a confirm window, and its interface got another number. Another tenant's machine asked for the port, and was attached. The first machine got its packets, also after the confirmation.

**The cause.** A port that a rollback may need always went to its last interface.

**The fix.** From level 8 such a commit is declined while the last interface has another number. If that is gone, one that has asked for the number gets it, and a rollback [closes the port](rollback-declined-for-a-port.md).

**What failed.** At first any interface that had asked got the port. A second model had one ask after the commit, which still leaked, and let the window run out, which darkened both machines.

**The tests.** `BoundPortsTest.noCommitTakesAPortWhoseMovedInterfaceAnothersRollbackMayNeed` and `onceThatIsGoneThePortGoesToAnInterfaceThatAsksForIt`.

**The cost.** That commit waits for the confirmation, and is refused at its deadline.
