# A request id belongs to one change
<!-- topic: The ledger -->

## The problem

Another change under a used id got the first one's success, and did nothing. `hitless rollback` went back one version, which after a
confirmation is the same policy. And a second commit with a confirm window did not confirm the first, though the documents said so.

## When to say that an id is reused

| option | what became of it |
|---|---|
| At once, from the owner's queue | A queue dies with its owner. The second change is sent on to the next owner, and commits after its 4xx. It stays as the planted bug `reused-id-answered-from-the-queue`, which 30 seeds of 1,000 caught that way |
| Once the first has an outcome | Not built. The first may wait an hour for a switch |
| **Record which change the id belongs to, and then answer** (`76195ea`) | Chosen. It costs a record only when two changes collide |

The fingerprint leaves out the comment, since a retry by hand often lacks its `-m`. At first it left out the source too. But two network
files can compile to the same rules, and the second was then told of a success while the first stayed stored, to be compiled the next time.

## A command that is run again

`rollback`, `confirm` and `apply` build their requests from what they read, so a second run may ask for something else: the version
has moved, or a spine is drained. New fields that have the controller resolve "the last policy that differs" would have served only
the first. Instead a command that is told `REQUEST_ID_REUSED` looks up the version that the id made, rebuilds the request as it would
have been then, and lets the fingerprint judge.

## What went wrong

- The lab asked after a commit with its id alone, which is now another change, and was broken until `5be9e5a`. That sent the whole change again, which added load to every benchmark, so a lookup can now wait for a state.
- Seed 94 put a binding and its commit in one record, and the outcomes were reported in the wrong order. The ledger was mended.
