# A restore put another tenant's machine into a network (3-T23)

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** After a backup, a tenant's machine moved away, and another tenant's got its port. The restore brought the first attachment back, and the second machine got its packets.

**The cause.** An attachment that comes back takes its port's present or last interface. Nothing said whose that was.

**The fix.** Once a freed port passes to another interface, the switch notes which tenants are attached from then on (`PortTenants`). If a restore or a refill brings any other tenant's attachment back, or a rollback does to
a port that is free again, the same bundle closes the port. `hitless switch show` says to bind it by hand. An `ofport_request` is not enough, since the stranger has one. Earlier releases ignore the note, and take the port for missing.

**What we didn't do.** Keeping each tenant's own last interface would reopen the port by itself, and would take a key for each attachment that ever was.

**A second model broke the first version four times.** A rollback still leaked while the other tenant was there. The agent now declines it, since closing the port would let one tenant cut another off. [An automatic one closes it](rollback-declined-for-a-port.md).
A port that an operator had bound ahead got no note. The refill of an old attachment that only awaited collection closed the port to its rightful tenant. And an agent that died between the bundle and the database let the next reopen the port.

**A third model found three more ways,** at `a963ec6e`: the port was bound by hand after its new tenant's commit, that tenant had once shared the interface before, or the switch's database had been made anew.
In each the agent guessed that the interface was the same. Now every new binding begins a note, and so does a port that is refilled with none stored. Only the tenants that are attached follow to the new interface.
The tables may be half refilled just then, so the others stay in the note with a `?`, which lets a refill bring them back, but no restore or rollback.
So a shared port that was bound anew is closed by a restore that brings back a tenant which had left before that.
A fourth model found that this first closed a shared port if the first tenant to be refilled had left it, since the `?` was then dropped, and at an automatic rollback after a lost database.

**Automatic rollbacks, and switches that a restore left out,** passed by that `?`. A rollback now passes only a `*`, which stands in its place while the port has its first interface since a lost database.
The agent can't tell whether that is the same one, so from level 9 the ledger notes the ports that an unconfirmed commit leaves with no tenant. If another tenant has one at the rollback, it is closed unless the switch knows that it has kept its interface.
The writes to a switch that may hold a lost history say so, and count as a restore's.
We first meant to say that of every distrusted switch, but an evicted one with a new database would then get no note, and a later restore could leak there.

**The tests.** Those of `BoundPortsTest`, from `aRestoreServesNoInterfaceThatAnotherTenantHasBroughtToThePort` on, `AttachedPortsTest` and `RestoredLinksTest.aSwitchThatWasLeftOutIsToldThatItsRefillOverwritesALostHistory`, which is expected to fail in `KnownBugsBelowLevel9Test`.

**The cost.** A third key for each port that has changed hands, and a transaction when a tenant joins such a port. If the host loses power just before that, the port may have to be bound by hand.
An automatic rollback closes a shared port that was bound by hand during its window, and one that another tenant joined then if the database was lost too. A commit with a window reads all attachments of each switch on which it leaves a port.

**Its limits.** An interface with over 16 tenants counts as a trunk, and has no note. Nor has a port that changed hands under an earlier release. Below level 9, or if it was evicted too, a switch that a restore has left out gets an ordinary refill, which the `?` lets through.
A new database shows nothing until the port's tenant has been refilled, and never shows whether a shared port has changed hands. The port then goes to the interface that asks for it, as it would for a tenant that had stayed. Two machines with one name and no `iface-id` are one interface, as ever.
