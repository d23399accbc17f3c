# The way back of an edit in a confirm window
<!-- topic: The protocol -->

An edit of machines passes a confirm window and outlasts its rollback, so each edit changes what that rollback is. Three bugs [stopped the rollback](../bugs/edit-stopped-its-rollback.md), because the edit was judged by a shortened copy of it.
The options were weighed by their sizes, and only the chosen one was built.

| option | outcome |
|---|---|
| Add the missing checks to that copy | The next check that a rollback gains would be missed again |
| Store the whole way back in each edit's step | Up to 63 MB for each edit, in a history that can't be trimmed during the window |
| Store only the latest way back with the tenant | Each record would still have to carry it |
| **Draft the real rollback, and store how its needs change** | Chosen. A boot adds about one entry for each switch |

`WayBack` gives the call that `ConfirmTimer` would make to `ResolvedChange.of`, on top of the edit. Whatever would refuse that rollback refuses the edit. What the rollback would put is the tenant's `Reserved`, and the step holds the exact edits to it.
The ledger admits and reserves them when the wave begins, so that no other tenant gets the room before the commit. After a restart they are summed from the window's steps.

Only an edit that makes the policy and its rollback need more room together is checked, so a removal passes on a full table. The reservation counts towards the token's share of a table, but an edit is not refused for that.

The rollback is still compiled when it is due. The reservation keeps the fabric from losing the links that it uses, but a better explicit path that is added in the window may need room that is not reserved. The rollback then waits for it.

`RandomHistoryTest` runs files, edits, blocks, windows, rollbacks, deletions and restarts on a short history and full tables, against a model. Give it `-Dseeds=N` for more than its six seeds.
