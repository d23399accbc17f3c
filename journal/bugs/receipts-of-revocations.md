# An acknowledged revocation was lost with old disks, and no hold began (K11)

**Found by** the review of `9aeba45`. [Two](restore-revived-tokens.md) [fixes](agents-remember-revocations.md) left it.

**How it showed.** A token was revoked while no switch was in reach, and worked again after a start from old disks. A certificate's revocation that fewer than half of the agents remembered did not outlive a restore.

**Cause.** A revocation was answered as soon as the ledger had it. What agents remembered was their bare word, so it took most of them, and a hold.

**Fix.** From level 5 the controller that answers gives the agents a *receipt*: what was revoked and the ledger's newest mark, sealed with the cluster's key. It answers once three have it on disk, or after 2 s if one has.
Agents show their receipts before each hello. A ledger that lacks the mark revokes it again, and notes that it has, so that no copy undoes a later reinstatement. A token's call waits for that, as it does for the agents.

**Turned down**, by reasoning: waiting for the mark in the switches' tables, as commits do. It takes three switches to bring a hold, a reboot erases it, and an agent's first survey stores none.

**Tests.** `LostRevocationTest`, `AgentsHearOfRevocationsTest`, and `StolenControllerTest` for the agent's part. Without the fix, the refusal and both recoveries from one receipt fail.

**Cost.** While no agent is in reach a revocation takes effect but gets a 503. Each is a file and its syncs on every switch, and a new stream carries up to 256 receipts of under 100 bytes. Neither was measured at full size.

## What is left

- Until a witness is heard, the disks and all that is heard are as if nothing had been revoked. To refuse every token and agent until then would leave nobody to ask, and stop a cluster whose agents are down. `LostRevocationTest` and `AgentsHearOfRevocationsTest` show it.
- At level 4 agents keep nothing, since the release before must be able to take their place.
- One whose only witness is a thief depends on the hold, as before.

**A second reader** revoked with no agent up, and with one: its receipts alone revoked a token and a certificate again on old disks. Receipts did so after a restore from before the raise too, and left a reinstated certificate alone.
With 303 agents in one process on four cores, 100 revocations took 0.6 s each and delayed no failover. That reader also found [two gaps](missing-receipts.md).

## Tokens wait for a first witness

A token needs no agent to speak for it, so refusing tokens leaves everybody to ask, and no commit can come into force while all agents are down. After a cold start, tokens of the ledger now get a 503
until one switch is heard, unless all that ever had an agent are evicted or distrusted. The owner of shard 0 also hands out the receipts that have been owed for 10 to 20 s with an agent in reach.

**Tests.** `LostRevocationTest.aLostRevocationHoldsWhileAllItsWitnessesAreSilent` and `whatIsOwedGetsItsReceiptOnceAnAgentIsBack`.

**Cost.** Until then, only the first admin token can look at the cluster.

**No fix is possible** for an agent's certificate, since the first agent to be heard must be let in on the ledger's word.

## Half of the agents, and all their receipts

**The cause.** The first agent to be heard may have been away at the revocation. And 256 later revocations pushed its receipt out.

**The fix.** Tokens wait until as many agents have been heard as are silent (`LedgerWitnesses.awaitsMostAgents`). A receipt goes to every agent in reach, so one that reached most of them is then shown.
Agents keep 20,000, and still show 256 on a new stream. From level 9, a ledger that lacks the oldest of those asks for the 256 before it, and so on.

**Tests.** `OldDisksTest.tokensWaitForHalfOfTheAgentsSinceTheFirstMayHaveMissedARevocation`, `LostRevocationTest.soItDoesThoughManyLaterRevocationsWereLostToo` and `StolenControllerTest.receiptsThatAreNotAmongTheLatestAreShownOnRequest`.

**Cost.** After a start of all controllers with most agents down, only the first admin token works, until they are back or evicted.

**What is left.** A revocation that reached half of the agents or fewer. Waiting for all would stop every operator's commits after a power cut beside one dead switch, against the promise that a commit waits for no switch that it leaves alone. That was not built.

**A model broke the wait for half of the agents** by adding switches, which counted as heard. Only those of the start do now (`OldDisksTest.switchesThatAreAddedMeanwhileAreNoWitnesses`).

## An emptied disk counted as a witness

**Found by** reading. On real processes, two agents of three had lost their folders and tables, and a token whose revocation the old disks lacked got a 200.

**The fix.** An agent syncs the mark of its first survey to its disk, and shows it in its hello. From level 9 it counts only if the ledger had that mark when it started, or has given that history up. Otherwise it counts as neither heard nor silent.

**The test.** `OldDisksTest.anAgentWhoseDiskIsNewerThanTheLedgerIsNoWitnessOfRevocations`. On real processes the token now gets a 503, and a 401 once the third agent is back.

**The cost.** Where agents keep no disk through a power cut, one dead switch keeps all tokens but the first waiting until it is evicted.

**A model testing this** started the controllers once more. The emptied agents had noted a survey of the first start, and now counted. Surveys now say when tokens are still waiting, and agents don't note those.
Another read that removing a switch which had been heard made tokens wait again, in a running cluster. It counts all the same now (`OldDisksTest.aWitnessThatIsRemovedFromTheFabricStillCounts`).
