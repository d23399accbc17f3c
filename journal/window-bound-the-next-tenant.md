# During a confirm window, a port's next tenant got the last one's machine (3-T64)
<!-- topic: Bugs -->

**Found by** a model testing the operator's tools, at `a963ec6e`.

**How it showed.** A tenant was deleted with a confirm window, and its interface got another number. Another tenant's machine asked for the port, and was attached. The first machine got its packets, also after the confirmation.

**The cause.** A port that a rollback may need always went to its last interface.

**The fix.** From level 8, an interface that asks for the number with `ofport_request` gets it. If the rollback then comes, [it closes the port](rollback-declined-for-a-port.md).

**The test.** `BoundPortsTest.aPortThatAnothersRollbackMayNeedGoesToTheInterfaceThatAsksForIt`.

**The cost.** Such a rollback leaves its machine dark until the port is bound by hand.

**What is left.** A second model swapped two steps. If the interface asks only after the commit, the port has been bound to the last one, as if its tenant were still attached, and no later request takes a bound port.
Leaving the port open to requests would let any tenant's commit darken the machine of another's rollback.
