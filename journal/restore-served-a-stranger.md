# A restore put another tenant's machine into a network (3-T23)
<!-- topic: Bugs -->

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** After a backup, a tenant's machine moved away, and another tenant's got its port. The restore brought the first attachment back, and the second machine got its packets.

**The cause.** An attachment that comes back takes its port's present or last interface. Nothing said whose that was.

**The fix.** Once a freed port passes to another interface, the switch notes which tenants are attached from then on (`PortTenants`). If a restore or a refill brings any other tenant's attachment back, or a rollback does to
a port that is free again, the same bundle closes the port. `hitless switch show` says to bind it by hand. An `ofport_request` is not enough, since the stranger has one. Earlier releases ignore the note, and take the port for missing.

**What we didn't do.** Keeping each tenant's own last interface would reopen the port by itself, and would take a key for each attachment that ever was.

**The tests.** Three in `BoundPortsTest`, from `aRestoreServesNoInterfaceThatAnotherTenantHasBroughtToThePort` on.

**The cost.** A third key for each port that has changed hands, and a transaction when a tenant joins such a port. If the host loses power just before that, the port may have to be bound by hand.

**Its limits.** An interface with over 16 tenants counts as a trunk, and has no note. Nor has a port that changed hands under an earlier release. Two machines with one name and no `iface-id` are one interface, as ever.
