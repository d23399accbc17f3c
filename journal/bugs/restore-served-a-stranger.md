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

**Its limits, before level 10.** An interface with over 16 tenants counts as a trunk, and has no note. Nor has a port that changed hands under an earlier release. Below level 9, or if it was evicted too, a switch that a restore has left out gets an ordinary refill, which the `?` lets through.
A new database shows nothing until the port's tenant has been refilled, and never shows whether a shared port has changed hands. The port then goes to the interface that asks for it, as it would for a tenant that had stayed. Two machines with one name and no `iface-id` are one interface, as ever.

## Unknown means no

Each of those limits was a port with no note, which the agent took for anybody's. From level 10 every port in use has a note, begun at the raise with the tenants that are attached, and a restore or a rollback is served only if the note names its tenant.

- The bound of 16 tenants is now 4,200, more than a port has VLANs. Beyond it the oldest that have left are forgotten, where the whole note used to go.
- A port that an operator has bound ahead to another interface counts as having changed hands.
- After a lost database no rollback passes, not even an automatic one to a shared port. A restore closes every port that it brings back.
- Once a cluster has had a restore, the refill of an evicted switch counts as a restore's. The ledger could have noted which switches a restore left out, but that is a format for one rare case, and a switch with its database serves the same tenants either way.

**We meant to delete `?` and `*` too, and kept them.** Without `?`, the second tenant of a shared port would close it at each ordinary refill of a new database, though both are attached in the ledger. So would a tenant whose agent died between its write and the note.
Without `*`, an automatic rollback whose window spans the raise would close a shared port.

**The cost.** A commit that brings a new tenant to a port is followed by a transaction on Open vSwitch's database, as one that uses a new port always was. That was not timed.

**What no note can show.** After a lost database, an ordinary refill gives the port to the interface that asks for its number, since that request is all that the operator has said. A port that a restore had closed is forgotten with the rest.

The tests are in `BoundPortsTest`, from `norOneThatSeventeenTenantsShare` on, and `RestoredLinksTest.soIsOneThatWasEvictedToo`. Three tests had asserted that a new database serves a restore or an automatic rollback. They now show that with the database kept, and the closed port without it.
