# Who raises the format level
<!-- topic: The protocol -->

**The problem.** The level was the lowest that the members understood, so it rose as the last controller was upgraded. With only one
level nothing showed. With the second, that would have ended the way back at the moment when a new release first runs everywhere.

| option | |
|---|---|
| Rise by itself, perhaps after a while | Nobody knows how long an operator wants to be able to go back |
| A new rule in the ledger for raising it | An older release replays the same records by the old rule, and would reach another level. Not built |
| **Keep the rule, and change what members say** | Chosen. A member joins at the cluster's level, and says separately what it supports. `cluster raise-level` raises them all in one record |

The [spare row](room-in-the-ledger.md) came in without a level. It changes no record, but it changes which begins a replica admits, so
two releases would have drawn different states from one log. Whatever `Ledger.apply` decides is a format, and the row is now level 2.

Agents are checked when the level is raised, and not afterwards, because level 2 changes nothing that they see. A level that
does will have to turn older agents away.

Levels 1 to 3 were never released, and their code went when the formats last broke.
