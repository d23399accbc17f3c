# What a new owner says is in force
<!-- topic: The protocol -->

From format level 5 the first option below [has replaced this](../bugs/in-force-recorded-first.md).

**The problem.** The [audit](../../docs/audit.md) read `inForceVersion` 3 of a tenant, and a second later 2. The leader had been
cut off together with one leaf. `IN_FORCE` is answered from the owner's memory, and the ledger hears of it with the
collection, half a second later. The new owner couldn't reach the leaf, and gave what the ledger could prove. No packet was
harmed, but reads are meant to be linearizable. Neither the checker nor the simulation had objected: they catch an answer
that claims too much, and this one claimed too little.

**The guess that was wrong.** A new owner already waited 250 ms for the edges. That covers only edges that it can reach.

| option | |
|---|---|
| Record the flip before answering | Exact, and adds a third append to every commit, where latency matters most. Not built |
| The same from the ledger alone, for reads | A read would then take back what the commit's own answer had said. Not built |
| No answer until the edges confirm, for 30 s at most | Built first (see `Waiters` at f9a99aa). After 30 s the read went back |
| **No answer until they confirm, and make that rare** | Chosen |

A successor can't tell an edge that flipped from one that didn't, if it hears from neither that edge nor the last owner. So an
answer is either recorded first, or sometimes withheld, or sometimes wrong.

**The choice.** Reads and lookups end in a 503 that names the edge, for as long as the last owner may have claimed more than
this one can prove. Commits never wait for this, and `policyOnly` reads the policy regardless. Two things keep it rare (`Claims`):

- A pin bounds what can have been claimed, so an edge that was dead before the commit delays nothing.
- An owner that has waited a second for an edge records that it has claimed no more, and from then until the version is in force
  claims only what the ledger says. Without this, any later upgrade would have made the tenant unreadable. It is format level 2.

The simulation now checks that no read says less than any earlier answer, and `in-force-taken-back` plants the bug. It had passed 600
seeds with the 30 s limit too, so the limit is guarded by `HandoverTest`.

**What remains.** If an owner and an edge fail within a second of the same flip, `inForceVersion` is a 503 until the edge returns or
leaves the fabric. A repeated *commit* then answers at its deadline with what can be proved, which may be less than the first answer:
it can't be told from a retry of one that was never answered, which must not fail. So the simulation holds only reads to this.

`COLLECTED` used to go back in the same way. Nothing that is timed closely waits for it, so it is now recorded before it is said.
