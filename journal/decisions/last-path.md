# The ledger counts rules by their target, and refuses to take a last path
<!-- topic: The protocol -->

**The problem.** `fabric remove` says that it is refused while something is in use. It looked only at ports, and a rule with `towards` names none. So it cut a tenant off, and reported success.

| option | verdict |
|---|---|
| The API reads the slices of the switches that would be cut off (`9f270b49`) | A commit can come between the reading and the record. In a large fabric it read only the smaller piece, and so missed rules that only lead there. It knew nothing of old versions or rollbacks |
| The ledger reads every slice when an edit splits the fabric | 40 million rules on every deciding thread |
| **The ledger keeps a sum for each switch and target**, beside that for each port | Chosen. A commit pays one addition for each rule with `towards` that it changes |

The other order of the race was safe already: a begin names the fabric's revision, and is judged again.

Earlier builds of format level 6 made such edits, and their logs must replay alike. So the record says that it wants the check. The proposer also checks first, so that a replica of such a build sees no record that it would decide differently, unless there is a race as well.
A bug that leaves only that first check is caught by the simulation at seed 16. The new sum makes each replica count its sums afresh, once.
