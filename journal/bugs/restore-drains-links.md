# A restore drains the links before it collects

**The problem.** A restore removed the lost versions' rows half a second after its flip, once each switch had answered one echo. A packet that a paused switch passed to
another, which had answered already and then paused too, found no row. So did one on a slow link. Both are inside the fault model. This was found by reading.

| option | verdict |
|---|---|
| Wait 12 s for each group of 1,000 tenants | Simplest, but 30,000 tenants would hold the cluster for six more minutes |
| Wait 12 s once | Every small restore would take 12 s too |
| **Flip all groups, and then drain once, for 12 s at most** | Chosen. It is the rule that commits follow |

The ledger doesn't know the lost rules. So the drain covers every link between two switches that hold something of those tenants, with one round for each direction of each link.
A small fabric is done in a second or two, and a large one takes the 12 s. A lost policy that sends a packet over one link twice in the same direction, under another DSCP, could need more rounds.

Old and new rows of all groups are now in the tables together. If a tenant is declined, the groups so far are drained and collected first, so that none is withdrawn for room that collection would free.
The echo stays, since it also waits for a switch that is silent for longer than 12 s.

`RestoreTest.theLostRowsStayWhileTheirPacketsGoFromOnePausedSwitchToTheNext` has the case.
