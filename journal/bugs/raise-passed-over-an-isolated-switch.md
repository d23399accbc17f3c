# The raise passed over an isolated switch (OP5)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** One leaf was off during an upgrade. The command said that all ran the new release, the raise named nobody, and the leaf's agent was turned away when it came back.

**The cause.** The ledger enters an isolated switch among the evicted ones, and the raise took that set for an operator's decision. So did the check before the last but one voter is removed.

**The fix.** `switch evict` also writes a setting, which is removed when the switch is back (`StatedEvictions`). Without it an isolated switch counts as absent. A new field of the ledger would not do, since it is needed before the raise. The upgrade still doesn't wait for such a switch, and names it at the end.

**The tests.** `RaiseBesideIsolationTest`, `IsolationTest.anOperatorsEvictionCountsOnlyUntilItHasReturned` and `RollingUpgradeTest.anIsolatedSwitchThatIsDownIsNotWaitedForButNamed`.

**The cost.** An eviction takes two records. A fabric with switches that are off must evict them before a raise.
