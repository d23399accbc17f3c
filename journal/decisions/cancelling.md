# Cancelling a commit
<!-- topic: Overload and recovery -->

## The problem

With one queue at the owner, a commit may wait there for up to an hour. An operator could neither see it nor call it off,
short of revoking its token. Even that took effect only when the commit was next judged, so a commit behind its tenant's
stuck wave stayed until that wave ended.

## Options

Only the chosen ones were built. The others fail on an argument, not on a measurement.

| question | turned down | chosen |
|---|---|---|
| What is a cancellation? | Dropping the request from the queue. The controller that took it sends it again half a second later, and so does the client | A refusal in the ledger, under rule 10 |
| Who remembers that one is wanted? | A mark on the request, which dies with its owner. A record of its own, which takes a second append | Nobody. The call waits for the id's outcome like a commit, and the owner proposes a refusal while such a call waits. A new owner is sent the call again |
| An id that the owner doesn't know | 404. But just after a failover that is true of every queued commit, and the operator would take it for "gone" | It is refused in advance, with no fingerprint, and any change under it then gets `CANCELLED` |
| A commit in a begun wave | Cutting it out of the wave. Later steps are exact edits on top of it | The wave is aborted, and the rest are judged and begun again |
| All of a tenant or a token | One record that cancels by a filter. It can't say which commits it caught, and would catch later ones unless it named a time | A page of the list, cancelled by id, all at once so that they share records |

A revoked token's commits go through the same class, `Cancellations`, and `Admission` no longer looks at tokens. The ledger
still ignores a commit record whose token has gone, because an owner may not have applied the revocation.

## What shows it

`CancelTest` has the races one by one, and five of its six tests fail when the owner proposes no refusal. The simulation
cancels up to 30% of its commits at random times. Two planted bugs, an answer before the record and a cancellation that takes
its whole wave, were each caught by seed 1.

## What it leaves

The list reads the owners' memory, so it lacks a commit that is between two owners. Cancelling by tenant or token
[missed that one too](../bugs/cancel-missed-commits.md), and none could be cancelled with a full quota or during a hold.
