# Three failures of the lab and the judge under `audit.load`

**Found by** [running the failed seeds again](../runs/failed-runs-again.md).

| seed | how it showed | cause | fix | test |
|---|---|---|---|---|
| 53007, 6660101 | A link could not be cut, or stayed cut | The load restarts switches itself. The lab then met a process that didn't listen yet, or kept its connection to the dead one | It dials again until that end is told, or is dead | `LabFaultIT` |
| 52004 | A `NullPointerException` for a fault of the leader | The fourth voter led, and the lab has no relays or disk for it | The lab says so, and the load aims that fault at a follower | None but that seed, in which it takes luck |
| 53007 | No host's packet was judged | After `evicts-after-refusals` a file has no IPv6 addresses. The judge took `any` to cover them, and then found no endpoint | A packet from or to nobody's address must be dropped | The same record, judged again |
