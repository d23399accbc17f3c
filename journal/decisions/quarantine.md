# One switch is quarantined, and several hold the cluster
<!-- topic: The ledger -->

## The problem

One hello with a high epoch closed every switch on every controller. Commits were refused as unreachable, stopping the
agent didn't help, and the alarm advised a restore, which loses data. So any one switch's certificate could stop everybody.

## How many is several

A switch that disagrees with the ledger is now quarantined alone, by a record. The ledger itself counts, so all
controllers agree on when that becomes a hold.

One threshold for all reasons doesn't work. Three is too few for stray epochs in a fabric of 2,400, where one spare
machine may run the agents of eight switches. One per cent is too many for lost commits: 23 switches could be cut off
while the ledger moved on, when holding would have dropped no packet and kept the newer disks useful. So three unknown
marks hold any fabric, and other reasons need one per cent too. In a fabric of two or three, two do. One never does.
Whoever has three switches' keys can still forge a hold, which `hitless cluster resume` ends and those three can't bring back
while they stay in quarantine. This was reasoned, and not measured.

A switch with an unknown mark has rows for versions that the ledger will give out again, so its links are closed. One with
only a stray epoch has the ledger's own rules, and forwards on like any silent switch. During a hold no link is closed.
The first finding therefore waits until the agents have gathered, or it would cut off a switch a moment before the hold.

## Releasing a switch whose epoch is ahead

| option | |
|---|---|
| Tell the operator to empty the agent's folder | Safe by rule 8, but it needs a login on the switch |
| Raise the ledger's epoch past it | Keeps promise 5 to the letter, but an agent with 2⁶³ uses up the epochs |
| Have the agent lower its epoch, and end all its streams | Works for any epoch, and is as safe as a lost disk. Built first (`54a15d6`) |
| Skip past it if it is at most 2,000,000 ahead, and otherwise lower it | **Chosen** |

We first took the third to be enough. Writing the simulation's rollback showed what it misses: the switch's epoch may be a true
one of the lost history, and rule 8 rests on a ledger that has lost nothing. Now the fence falls only from an epoch that is
too far ahead for a lost history to have reached.

A release covers only the epoch and mark that the operator was shown, and the agent checks that it still has them. The
ledger keeps the ended quarantine, one for each switch, since a paused controller may come to an old hello much later.

## What the simulation found

Seed 211: a release on a switch that had rebooted wrote the mark into blank tables. The next agent took that entry for
somebody else's and gave up. The mark now counts as an agent's signature.

Seed 5251: the old ledger had a switch in quarantine for its epoch, so its unknown mark was no news, and neither closed its links nor
counted towards a hold. A graver reason now replaces a lesser one.

Three other failures were of the new trial itself. Seed 145 demanded that a switch remember an epoch that its agent's disk
and the ledger had both lost; the check now drops just those epochs. Seed 183 judged an old lookup against the lost
history. Seed 203 made the leader the controller that lags through a forced start, which can't lose a record. It did show
that a leader which applies nothing keeps its shards, and that is not mended.
