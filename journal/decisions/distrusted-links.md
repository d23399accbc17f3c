# Links stay closed until their far end is reconciled
<!-- topic: The protocol -->

## The problem

A switch whose agent was dead was evicted, removed, and entered again. Its neighbours believed its stamps from that moment, while it still
held a revoked attachment, so the host got back in although the revocation had been answered `COLLECTED`. A floor doesn't help, because the
revocation had changed no later switch. A switch that is silent during a restore is the same case. The simulation had an exception for
just these switches, and so couldn't see it.

## Options

None but the chosen was built.

| option | |
|---|---|
| Close the links of any silent switch | It would turn an agent's restart into an outage, against the fourth promise |
| Refuse to enter a switch until its agent is heard | Fabrics are entered before they are switched on, and it doesn't cover a restore |
| Only stop accepting from it | New versions would still be sent there, and meet its old open rows |
| Take the port down | That is not part of a bundle, and the tables, which are the agent's memory, wouldn't show it |
| **Leave the link out of the neighbours' surveys** | Chosen. The agent needs no new order |

For that to stop sending too, a rule no longer outputs onto a link itself. It names the port, and one entry for each open link outputs. Every such
packet already passed that table, in case it had to turn back, so it makes no more look-ups than before.

A switch is trusted once a survey shows the ledger's digests in every shard. It used to be enough that the ledger had some tenant there. Its
neighbours are then unready until they have opened the links, so no commit comes into force over a closed one.

## What remains

A distrusted switch still forwards between its own ports. A neighbour whose agent is silent can't close its link, so a removal that is answered `COLLECTED` holds there
only once that agent is back.
