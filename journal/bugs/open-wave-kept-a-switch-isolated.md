# One tenant's waiting commit kept a switch isolated (AB6)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** A commit with 80 s changed an isolated leaf, and waited for another whose agent was paused. The first leaf came back, and stayed cut off for all tenants until that commit ended.

**The cause.** The ledger takes no confirmation from a switch that the open wave changes, so that switch stayed a leftover of the commit that it had missed.

**The fix.** A wave that waits for a silent or declining switch makes way for a return, as it does for other commits. Its commit waits on, and begins again when that switch is back.

**The tests.** `IsolationTest.itReturnsThoughACommitThatChangesItWaitsForAnotherSwitch`.

**The cost.** Such a commit is prepared twice.
