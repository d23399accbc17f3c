# An upgrade stopped for an alarm that moved up into the first ten (OP7)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** Twelve machines were off, and their tenant deleted one during an upgrade. The upgrade stopped for the eleventh. Machines that were added on unplugged ports kept another from beginning.

**The cause.** Only ten ports or links are named, and the upgrade compared the words. It also took every tenant's missing interface for a fault of the cluster.

**The fix.** If some were only counted at the start, a newly named one is new only if the total has risen. A missing interface counts only on the switches whose agents are being restarted. Controllers name those interfaces last, so that they hide no other port.

**The tests.** In `RollingUpgradeTest`: `anAlarmThatMovesUpIntoTheFirstTenIsOld` and `aTenantsMachineThatIsOffStopsItOnlyIfItGoesWithItsAgentsRestart`.

**The cost.** Beside over ten faults of one kind, a new one goes unnoticed if another ends at the same time.
