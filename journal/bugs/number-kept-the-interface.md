# A machine that changed from its port's number to its interface's id was cut off for 12 s (9-T1)

**Found by** a model testing edits as a user would.

**How it showed.** On Open vSwitch, an edit changed a running machine from `port: 101` to `interface: ID`. The answer was `IN_FORCE`, and the machine could neither send nor receive until the old version was collected.

**The cause.** The named attachment has another port, above 32,767. No interface served two ports, and one that has an interface by its number goes first. That port stays in use for as long as any live version has it.

| option | verdict |
|---|---|
| Give the interface to the port of the stamped version | The edges don't flip at once, so packets of the other version would be lost for some milliseconds |
| Let the named attachment keep the number | The ledger finds an id's rival by the eight ports that follow from the id, and the owner doesn't know which interface has the number |
| **Both ports deliver to the interface, and its packets enter by the stamped version's** | Chosen |

They share it only if one tenant has both, no live version has both, and no other tenant has a current attachment on the numbered port. While some tenant may be in that state, each write on its switch works out the ports' entries twice.

**A wrong guess.** The way back seemed to lose nothing. It took the interface from the named port at the prepare, a few milliseconds before the flip, which the new test showed.

**The tests** are `aMachineIsServedThroughout…` and `anInterfaceThatAnotherTenantHasByItsNumberIsNotShared` in `BoundPortsTest`. The first failed before the fix.
