# A removed switch forwards between its own ports under `IN_FORCE` (K33)

**Found by** a tester of the core. The runbook had said so, and the known issues had not.

**How it showed.** An edge whose agent was down was evicted and removed. The commit that took a tenant off it was then `IN_FORCE`, while 174 probes in 7 s went in and out at that switch under the old version. None crossed a link.

**Why it stays.** No order reaches that switch, and such a packet meets no other. The one way to a true answer is never to give it, so that every switch which dies for good would stop its tenants for good.

**Test.** `RemovedSwitchTest` is expected to fail.

## It was mended after all

"Why it stays" assumed that a removal is never refused. From format level 6 the ledger refuses to remove an edge that a tenant pins, until the operator says that it is powered off. The check is in the record's own step, so no pin can come in between.
The links can be removed first, which closes them. `RemovedSwitchTest` now passes, and the simulation has a check and a planted bug. `RemovedEdgeTest`, `StalledSwitchTest` and the simulation's operator say that the switch is off while it goes on forwarding, so the defences against an open link are tested as before.

## A switch that comes back

**Found by** reading. The operator's word may be true, and the switch be powered on later. An agent that had run throughout then put the old rules back, and let packets in after five seconds, though it had been told that the switch is not in the fabric.
It now keeps its hold, or begins it again if no controller answered in time, for as long as that is the last word, and remembers nothing for the next reboot (`RefillTest.aSwitchThatWasRemovedWhileItWasOffLetsNoPacketIn`).
The cost: a switch that is newer than a restored backup, and reboots, stays dark until it is added again.

**No fix is possible for a false word while the switch is silent.** With its agent down and its links removed or cut, a switch that has power sends the controllers exactly what one without does: nothing. They must answer both alike, and refusing both keeps a dead switch's tenants waiting for good.
`RemovedSwitchTest.oneThatStaysSilentHoldsNoOldRulesUnderInForce` is expected to fail.

## Once its agent is heard

**The cause.** `NOT_IN_FABRIC` could stop no forwarding switch, since a ledger from an older backup says the same of one that it has never known.

**The fix.** From format level 9 the ledger remembers the last 4,096 switches that were removed as powered off (`PoweredOffSwitches`). Their agents are told to delete every slice, also if other hardware has got the id since.
One with an empty disk is admitted just for that. The word passes no fence, so it names the controller's newest record, and a switch that has been written since ignores it. Tables of another switch or cluster are left alone.

**What we didn't do.** Holding packets at the edge would end with the agent's next restart, needs room, and would bring the old rules back when the switch is added again.

**The tests.** `RefillTest.norDoesOneThatWasNeverOffEvenUnderTheNextAgent` with the two after it, and `RemovedSwitchTest`.

**The cost.** A switch that was removed so before a backup, and added again after it, is emptied when the restore of that backup has finished, unless it is first added again.

**What it broke at first.** A model testing it had a serving switch emptied during a restore's hold, and by a mistyped `switch replace` long after its return. A held cluster now empties nothing, and a removal is forgotten once its hardware has had its place back.

**A regression,** found on real processes by a model testing the core. Controllers on old disks, from while the switch was out, emptied it although it had since been added again.
The word now goes only to an agent whose hello has a mark of this ledger's history, or of one that a restore has given up (`RemovedSwitchTest.norIfItHasBeenWrittenByCommitsThatTheLedgerHasLost`).

That mend in turn spared a switch that was removed from its quarantine for such a mark, as the next model found. The removal now keeps that mark, and the word goes to a hello that has it (`unlessItWasRemovedFromItsQuarantineForThose`).
