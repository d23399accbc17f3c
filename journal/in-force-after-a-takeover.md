# What a new owner says is in force

**The problem.** The [audit](../docs/audit.md) read `inForceVersion` 3 of a tenant, and a second later 2. The leader had been
cut off together with one leaf. `IN_FORCE` is answered from the owner's memory, and the ledger hears of it with the
collection, half a second later. The new owner couldn't reach the leaf, and gave what the ledger could prove. No packet was
harmed, but reads are meant to be linearizable. Neither the checker nor the simulation had objected: they catch an answer
that claims too much, and this one claimed too little.

**The guess that was wrong.** A new owner already waited 250 ms for the edges. That covers only edges that it can reach.

| option | |
|---|---|
| Record the flip before answering | Exact, and adds a third append to every commit, where latency matters most. Not built |
| No answer until the edges confirm | Exact, but a tenant whose edge died with its owner can't be read, just when someone must move it. Not built |
| The same, for 30 s at most | Chosen |

**The choice.** Reads and lookups wait while the last owner may have claimed more than this one can prove, and end in a 503
if that outlasts them. A pin bounds what can have been claimed, so an edge that was dead before the commit delays nothing.
Commits never wait for this.

**What remains.** If the edge stays silent for over 30 s after the takeover, a read gives the older version.
