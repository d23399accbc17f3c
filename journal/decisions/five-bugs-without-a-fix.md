# Five known issues move to the fault model
<!-- topic: The protocol -->

**The problem.** K33, 3-T21, K9, C7 and K32 each had an argument that no fix is possible. A model that had written none of them tried to refute each, by reasoning only, with what release 0.7.0 adds in mind.
All five stand, and [the fault model](../../docs/fault-model.md) now states them. Their tests stay, and are still expected to fail.

| id | the attempt | why it fails |
|---|---|---|
| [K33](../bugs/removed-switch-forwards.md) | [Links now have leases](link-leases.md) that need no agent. Let forwarding between a switch's own ports depend on one too, and answer `IN_FORCE` 13 s after the removal | A removed switch sees just what one sees whose agent is restarting while its links are cut. The paths between that one's own ports are uncut, so promise 4 forbids dropping their packets. The operator's word is the only difference |
| [3-T21](numbers-in-service-are-pinned.md) | Have a host prove itself to the tables, as a link's far end now does, for example by its source address | That could guard only what the stranger sends. A delivery names a number before the stranger has sent anything. The experiment also saw packets leak where no number was reused, from the datapath's cache |
| [K9](../bugs/switches-in-doubt.md#what-cant-be-fixed) | Let neighbours' agents check a switch whose own agent is down, with test frames | A frame tests one packet, and the stranger can change the rule for another. No check covers a write that comes after the answer |
| [C7](../bugs/decided-in-time-lands-late.md) | Put the deadline in the record, and let replicas judge it by the ledger's age, on which they agree | The age advances only by records, so it stands still while there is no majority. The late record comes before the tick that would expire it |
| [K32](flow-cache-lag.md#a-flip-reaches-flows-a-moment-apart) | Recirculate, so that all of a tenant's flows share one cached flow that stamps | A cached flow is for one input port and one recirculation id, so an edge still has several, and they change one by one. It would also cost every packet a second lookup |
