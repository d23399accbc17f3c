# One view says how a switch stands
<!-- topic: Agents and switches -->

**The problem.** Whether a switch gets orders, holds up a commit or is awaited by the ledger was a different combination of sets in each caller. [Unproven links](links-start-closed.md) added two conditions, and that took edits in five classes.

**The change.** `SwitchState` has ten conditions in one table, each with its consequences and its explanation for a refusal. `reaches`, `isUp`, the ledger's wait for a survey and the refusal's wording all read it.
It is a view over the ledger and the sessions, and changes no format. A snapshot of all conditions would have cost ten lookups for each switch of each commit, so it looks up only those that bear on the question.

**Evidence.** Seeds 3000 to 3099 gave the same counters before and after. Two things differ by reading: an unplaced switch now holds up commits during its agent's upgrade too, and a refusal names a quarantined, misplaced or unplaced switch before a missing witness.

**What is left.** The ledger still stores its sets one by one, and the conditions that depend on a tenant or a port (distrusted, cut off, kept closed, wrong, draining) are read where they were. So no code was saved yet.
