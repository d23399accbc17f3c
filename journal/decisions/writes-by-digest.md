# A write names slices by digest
<!-- topic: The protocol -->

## The problem

There is one operation towards a switch: make this tenant's slice what the ledger says. After a takeover,
a lost acknowledgement or an abort, the controller doesn't know what the switch holds. Yet a one-rule change
to a slice of 5,000 rules should not send 5,000 rules.

## Options

These were weighed on paper; only the last was built.

| option | against |
|---|---|
| Send the whole slice each time | A flip of a large tenant would send all of its edges' rules |
| Send a difference from what the controller believes is there | The belief is exactly what a new owner lacks, so recovery becomes a second code path that reads first |
| **Describe the whole result, naming each version's slice by digest, and send only how to derive what is new** | The agent must keep each generation as a value |

## The choice

The last. A write lists its rows as (version, digest). Committed versions were prepared before they were
committed, so a healthy switch has them all, and only the open wave travels, as an edit to the committed
slice. If the agent can't produce some digest it does nothing and says so, and the slices are sent whole.

So the controller keeps no record of what a switch holds, and a write's result never depends on which
earlier writes arrived. Flip, undo and collection carry no rules at all. Checking a doubtful slice is
just another write, which does nothing if all is well. The protocol has no way to read a rule back.

## The risk

Two slices with one digest are taken for each other. We first wrote here that a tenant who crafted such a pair could harm
only itself. That was wrong, and digests are now [keyed](keyed-digests.md).
