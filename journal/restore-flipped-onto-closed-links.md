# A restore flipped a tenant onto a switch that it had shut out (3-O6)
<!-- topic: Bugs -->

**Found by** a model testing the operator's tools.

**How it showed.** Since the backup a spine had been emptied and removed. It was still cabled and heard. The restore moved a tenant back to it, and 220 probes were lost.

**The cause.** A switch to which a neighbour has closed its link stays distrusted until the restore ends, since its old rows would serve later versions. The plan didn't show that.

**The fix.** A switch that holds no tenant's entries has no such rows, and is restored like any other. The plan names those that stay shut out.

**The test.** `RestoredLinksTest.aSwitchThatTheLostHistoryHasEmptiedAndRemovedIsRestoredLikeAnyOther`.

**The cost.** None.

## What is left

Each of these has a test that is expected to fail.

- A heard switch that holds old rules still stays shut out until the restore ends, and tenants are flipped onto it before that. `RestoredLinksTest.noTenantIsFlippedOntoAHeardSwitchWhileItsOldRulesKeepItShutOut`.
- `Underlay` writes no routes while the cluster is held, which it is until the restore ends. So `towards` loses its packets at a leaf that the lost history removed, or that rebooted during the outage.
  `KnownUnderlayBugsTest.aRestoreGivesARebootedLeafItsRoutesWithItsRules`.
