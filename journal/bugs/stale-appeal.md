# A version made way for a commit that no longer waited (K10)

**Found by** the simulation's seed 9088496.

**How it showed.** A switch between a tenant's edges stood still while its agent restarted. The version whose packets it held was collected after 280 ms, though no commit needed its room.

**Cause.** A commit that is pressed for room says so, and `RoomNeeds` believed that for 600 ms, even once the commit had ended. That is longer than a grace period.
So the next version to be replaced made way for it too.

**Fix.** Only what was said since a version's grace period began counts against that version.

**Test.** `StalledSwitchTest.aVersionMakesNoWayForACommitThatNoLongerWaits` fails without the fix. The seed passes.

**Cost.** None at the default period of 500 ms, since a commit that still waits says so again within 300 ms.

**What is left.** A commit that is pressed during a version's period, and then gets its room elsewhere, still counts for 600 ms.
