# An interface that got an id was taken for another (3-T92)

**Found by** a model testing [the fix of 3-T23](restore-served-a-stranger.md).

**How it showed.** A tenant left a shared port, whose interface then got an `external_ids:iface-id`. Its rollback by hand was refused, since the port had "passed to another tenant's interface". A restore would have closed the port.

**The cause.** The binding takes the more lasting name, and every new name began a note of only the attached tenants.

**The fix.** A port that has stayed bound, and whose interface still answers to the old name, keeps its note or its lack of one.

**The test** is `BoundPortsTest.aRollbackByHandGetsAnInterfaceThatHasOnlyBeenGivenAnId`.

**The cost.** None.
