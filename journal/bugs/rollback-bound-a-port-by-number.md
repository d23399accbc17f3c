# A rollback gave a port to a stranger (3-E2)

**Found by** a model testing the fence, at `9af0c8e3`.

**How it showed.** A port had followed its interface to another number. Its tenant was deleted with `--confirm-within`, and rolled back. The interface with the old number then
got 10 of 10 packets.

**The cause.** The binding ended when the attachment was collected, and the agent took the returning attachment for the port's first. A rollback before the collection
could likewise pass for a new machine's attachment.

**The fix.** The switch keeps a note of each port's last binding (`StoredBindings`). A prepare that adds an attachment says which ports a rollback brings back, or may
(`AttachedPorts`), and those get their last interface. Any other commit binds by number, unless the port had moved and its last interface is still there and free. That may be the old file applied again, so
the port waits for an `ofport_request`. The release before ignores both the note and the field, so neither needs a format level.

**What we didn't do.** An entry that holds the place until the window ends would need a write at each confirmation, and would not help a rollback by hand.

**The test.** `PortsIT.aRollbackGivesAPortTheInterfaceThatItHadAndANewCommitTheOneWithItsNumber`, `AttachedPortsTest`, and two in `BoundPortsTest`.
The simulation's `InterfaceTrial` demanded that such a port go to whatever has its number, so seed 38 failed. It now demands that the port serve nobody.

**A second model broke the first version twice.** A returning port claimed a name that another tenant's port had been bound to since, and later took that machine over. Such a port now waits.
And a port that 0.3.0 had freed had no note, so its rollback left it dark. An agent that finds bindings without notes now notes who has each free number, unless some port shows that numbers have changed.
A missing interface or a bond once counted as that too, and needlessly left the port dark (`BoundPortsTest.aMissingInterfaceElsewhere...`).

**The cost.** A second key in Open vSwitch's database for each port. Another tenant that attaches a port while a rollback may need it gets that port's last interface, and stays closed
if that is gone, [unless an interface has asked for the number](window-bound-the-next-tenant.md).

**What is left.** If another tenant is using the port, a rollback by hand gets that tenant's interface, like any commit. If it has left, [the port is closed](restore-served-a-stranger.md).
A port that 0.3.0 freed still waits, and says so, if its switch had a moved port or no attachment at the upgrade. No fix is possible: 0.3.0 left the same database whether the interface with that number was the tenant's or a stranger's.
