# Another tenant's late removal cleared a working slice on an isolated switch

Seed 1157 of the simulation found it at `07676d764`, and broke `NO_COMMITTED_FLOW_REMOVED`. The code was the same in 0.10.0, where no seed of the check reached it.

## How it showed

A switch was isolated, and still answered. One tenant gave an attachment up there, and its owner's write was held up. A second tenant's commit took that attachment, and went on without the switch.
The agent declined the second tenant's writes, since the place was still in use. After seven tries its owner removed the tenant's whole slice, so its other hosts on that switch no longer reached each other.

## The cause

Clearing a slice frees two tenants that wait for each other's place. It assumed that every committed attachment had once been confirmed at its switch, so that such a decline proves that the switch has gone back. A commit that goes on without a switch makes that false.

## The fix

On a switch that may have missed commits, a slice is cleared only if it may be in another tenant's way: the switch has confirmed no write of this rollout, or a later write frees a place, or the slice has mismatched. It costs one search for each attachment when a version with other attachments is collected.
Our first version took any change of attachments for a freed place, and the seed failed 0.7 s later.
`SliceProgressTest` fails without the fix, and the seed passes with it.

## What is left

A slice that does give a place up is still cleared if the other tenant's removal is only late, and so is one that a new owner has not yet written. That is reasoned, and is in the known issues as SC1.
