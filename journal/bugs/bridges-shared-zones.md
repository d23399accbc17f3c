# Bridges of one Open vSwitch shared the tracker's zones (3-N16, 3-E6)

**Found by** a model testing tenant networks, and another testing the fence.

**How it showed.** A tenant's first endpoint on a second bridge cut its connections on the first. With a few hundred tenants, two got one zone, and one's request let the other's unasked packet in.

**The cause.** Zones belong to the datapath, and each agent numbered and emptied them as if they were its bridge's.

**The fix.** Before it empties a new zone, an agent notes it on its bridge in the database, in a transaction that also reads the others' notes (`ZoneClaims`). If another bridge has the zone, the write is decided again with the next. At each connection the agent notes the zones that it has already. One tenant may go on sharing a zone with itself, so that the upgrade cuts nothing. Of two tenants, the later to be noted moves to a new zone. This needs no format level, since any agent reads any zone.

A zone that a tenant has left is also kept from others until the flow cache has been revised, since a cached flow could still commit into it.

**What we didn't do.** Refusing a second bridge would break set-ups that work today. Fixed ranges would need the number of bridges beforehand.

**The test.** `ConnectionOpenersTest.aZoneThatAnotherBridgeHasIsNotTaken` and `aZoneFromTheReleaseBeforeIsKeptUnlessAnotherTenantHasIt`. No test shows the wait for the cache.

**The cost.** A tenant's first tracked write on a switch takes one transaction more, and is declined while the database is down. A tenant that must move loses its connections once.
