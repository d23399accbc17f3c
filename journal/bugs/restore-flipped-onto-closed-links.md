# A restore flipped a tenant onto a switch that it had shut out (3-O6)

**Found by** a model testing the operator's tools.

**How it showed.** Since the backup a spine had been emptied and removed. It was still cabled and heard. The restore moved a tenant back to it, and 220 probes were lost.

**The cause.** A switch to which a neighbour has closed its link stays distrusted until the restore ends, since its old rows would serve later versions. The plan didn't show that.

**The fix.** A switch that holds no tenant's entries has no such rows, and is restored like any other. The plan names those that stay shut out.

**The test.** `RestoredLinksTest.aSwitchThatTheLostHistoryHasEmptiedAndRemovedIsRestoredLikeAnyOther`.

**The cost.** None.

## Routes, and spines with old rules

**How it showed.** That fix left a spine that still held rules shut out. And `Underlay` wrote nothing during the hold, so `towards` lost its packets at a leaf that had rebooted or been removed.

**The fix.** After its first survey the restore empties each switch that it has shut out and that stamps nothing, has the ledger trust it, and surveys again (`ShutOutSpines`). From then on `Underlay` writes routes, and removes none,
since lost versions may use them. The first tenant waits for that, for 15 s at most. The spines need format level 8.

**What failed.** At first it took back every distrusted spine that it heard. A repeated confirmation with `--without` then distrusted it again and began the restore anew, without end (seed 26). So the record now says which the operator didn't name.
And the listing brought a survey with it, by which a switch whose old rows were the ledger's passed for reconciled. `AdminProposer` now leaves those switches to the restore.

**The tests.** `RestoredLinksTest.noTenantIsFlippedOntoAHeardSwitchWhileItsOldRulesKeepItShutOut` and `RestoredRoutesTest`.

**The cost.** The wait for routes, which runs beside the grace period after the listing.

## What is left

An edge with old rules stays shut out until the restore ends. Emptying it would cut the traffic between its own ports, and opening its links would let its old stamps meet later rules.
`RestoredLinksTest.norOntoAnEdge` is expected to fail. After a lost restore, spines stay out too.
