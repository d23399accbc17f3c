# The Neutron driver records deletions, and shows failures as a status
<!-- topic: For operators -->

The options here were reasoned, and only the chosen ones were built.

## Which tenants it may delete

A sweep [deleted every tenant whose network it didn't know](../bugs/neutron-deleted-strangers.md).

| option | verdict |
|---|---|
| The cloud's identity in each file, and a bound on a sweep's deletions | This was the first plan. An old database has the same identity, so it still deletes up to the bound. A restore of the cluster can rightly need more deletions than the bound. Each tenant of 0.9.0 needs an edit, which a driver of 0.9.0 undoes |
| Never delete in a sweep | A restore, or a deletion during an outage, would leave tenants for good |
| **Record each deletion in Neutron's database** | Chosen. Another cloud, an empty database and an old one all lack the record, so they delete none, and any number of true deletions go through. No file changes |

The driver makes its two tables itself. A migration would need a command that an upgrade can forget.

## Where a failure shows

A rule has no status, and Neutron has stored it before the cluster can refuse it.

| option | verdict |
|---|---|
| Fail the call | The change stays stored, so the error would be untrue. Neutron also ignores most errors at that point |
| Validate before Neutron stores it | It holds a transaction open during a compile, and helps with no outage and no removal |
| `ERROR` on all ports of the network | One project's rule would mark every other project's machines |
| **`ERROR` on the network, and on the active ports that the call was about** | Chosen. The network also covers deleted ports and silent hosts |

A port that is `DOWN` stays so, since Nova fails a boot when it goes to `ERROR`, and is not told when it goes on to `ACTIVE`.

## What is left

- A change that Neutron stored just before it crashed shows nothing until a sweep can read the tenant.
- Nothing in Neutron shows that `neutron-rpc-server` is not running, except that new ports stay `DOWN`.
