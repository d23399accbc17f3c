# The size of a live slice is worked out from the edits between its versions
<!-- topic: Speed -->

## The problem

A tenant with 500,000 rules on one switch added a rule three times a second. When the agent of another of its switches died, 71 of 120 commits
were refused, and other tenants waited for up to 5.2 s. The tenant then had 32 live versions. `LiveSlice.size` subtracted each from every later one, by a walk of 12 MB each time,
on every controller and for every record. The agent did the like for every write, to find the entries that all generations share.

## The options

| option | verdict |
|---|---|
| Search instead of walking, when one slice is small | Tried before: 21 refusals of 120. It still walks once for each version. Kept, as a part |
| Keep a count for each tenant and switch in the ledger | Serves neither the agent, nor the check of a commit that is yet to begin, and must be rebuilt at a start |
| **A slice remembers its edit from the one before it** | Chosen |

`Slice.editFrom` walks once, which costs about what making the slice did, and keeps the edit if it is small. It refers to the earlier slice weakly, so no chain of old versions stays in memory.
`Generations` works out sizes and shared entries from those edits. Two slices whose digests are known to differ are no longer compared word by word.
`GenerationsTest` compares all this with sets of rules, over 2,400 random commits.

Each live version still has its own copy of a slice that changes: 12 MB for 500,000 rules.
