# Adoption took down an old fabric that ran BFD (3-F1)

**Found by** a model testing adoption, at `9af0c8e3`.

**How it showed.** After the first `apply`, all old sessions stayed in `init`, and a tenant that had not been moved lost every packet.

**The cause.** The old interface's session [took every packet for its port](bfd-took-tenants-packets.md), also those of hitless under the links' VLAN.

**The fix.** Where the old bridge runs BFD on a link, `hitless-steer` tells that session its own destination, and gives the session of hitless another.
The first version took that address back when the old session ended. A second model turned the old BFD off at one end, and the two ends of hitless then disagreed.
Now only a `prepare` of all switches takes it back.

**What we didn't do.** Refusing such a fabric would have had operators turn their failover off first.

**The test.** `AdoptionIT.bothBridgesKeepTheirOwnBfd`.

**The cost.** One key on the old link's interface, which `prepare --undo` leaves there.
