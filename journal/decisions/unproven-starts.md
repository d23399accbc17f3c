# A start that most voters can't prove is held until the switches vouch for it (L10, 3-L1, K2, K11)
<!-- topic: The ledger -->

**The problem.** Disks that went back in time look like disks after a loss of power. Four known issues came of guessing which it was: a tenant went on once [one of its edges](edges-as-witnesses.md) was heard, tokens once half of the agents were,
and reads at once. Each guess had a run in which the witness had missed the loss too. Earlier entries called that impossible to fix, because a cluster must start unaided. But it may wait.

**The rule.** From level 10, such a start holds the cluster. One controller that has compared every switch with the ledger records that, and the hold ends. One sealed mark or epoch that the ledger lacks keeps it on.
An eviction during the hold closes the switch's links. `UnprovenStartCheck.mustBeHeard` alone says which switches count.

## Knowing that a start was unproven

These were weighed by reasoning, and only the last was built.

| option | why not |
|---|---|
| The controller whose gate saw it proposes a hold | A controller that is a little late finds the others open, and serves before that record. If the proposer dies, its next start has a proof and proposes nothing |
| Each joining controller says whether it had a proof | One controller can join, and commit, between the joins of the two that make up the majority |
| Doubt in memory, handed from peer to peer, as at level 9 | It can't tell a restart of all processes from a reboot. And a controller that ran all along is never put in doubt, though it may lag behind what the others have lost |
| **The log's terms show it** | Chosen. A cold start already skipped terms. It now does so exactly when most voters have no proof, and every replica applies the hold before the first entry after a skip, as for a forced start |

Every majority includes a voter without a proof, which backs no election below its skipped term, so no record can come before the hold. A voter that passes the gate just after the election may skip again. That costs one more election and one more hold.
A lone voter skips too, which it didn't before. A skip could be shorter than the 1,000 terms by which it is recognised, if two starts came within a second, and now never is.

## Receipts

Checking the receipts of revocations before the hold ends would have tied the core to the threads that read them. Instead a receipt's mark is now sealed, and the agent keeps it, synced, as the mark that its hello already shows.
So a lost revocation is found by the same comparison as a lost commit. A change of members writes a record and hands out such a receipt, and every switch gets its mark with a survey.

## What it makes false elsewhere

| assumption | now | test |
|---|---|---|
| A hold has one cause, and ends by an operator | An unproven start is kept beside the cause, so an operator's hold outlasts it, and `resume` doesn't end it | `UnprovenStartTest` |
| A hello stays true while its stream lasts | A controller that ran all along closes its streams at the start | `controllersThatRanAllAlongCountNoEarlierHello`, and a planted bug |
| An evicted switch that returns changes nothing for the others | Older disks would not wait for it, so all switches are surveyed and keep a new mark | `aSwitchThatWasEvictedBeforeIsNotAwaited…` |
| Any switch can be evicted during a hold | One that is heard is refused, since its links would close | `anEvictionEndsIt…` |
| The first admin token always reads the ledger | Tenants are not read until the hold has ended. Once a loss is shown, administrators' calls work, so that lost changes can be repeated before the restore | `UnprovenStartApiTest`, `LostRevocationTest` |
| A backup's first start is like any other | It awaits a restore already, and is left as it is | `aLedgerThatAwaitsARestoreStaysAsItIs` |
| A cold start of 0.6.0 skips terms even with proofs | The record does nothing at level 9 | `itChangesNothingAtLevel9` |

The simulation's `UnprovenStartTrial` reboots most controllers during a storm, beside a silent switch, and on old disks. Three planted bugs are in this code.

On real processes, three controllers on copies of their folders went on by themselves with all agents up. With one agent dead they answered 503 until it was evicted, and probes between the other switches still arrived.

## The cost

After a loss of power that takes most controllers and the switches too, one switch that doesn't come back keeps all the others empty until it is evicted. Refilling them meanwhile was turned down on paper:
a silent edge may stamp a lost version, which a switch that is refilled from the old ledger would serve with older rules. Isolating switches whose links are all down will take the person out of that case.

`LedgerWitnesses` could not be deleted. A ledger at level 9 runs beside 0.6.0 and can't record the hold, so it keeps the earlier guesses, and the class goes with that level.
Old disks from before the raise to level 10 are such a ledger.
