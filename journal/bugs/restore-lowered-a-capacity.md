# A restore took a raised capacity back first (TO7)

**Found by** a model that tested release 0.10.0 on real processes, before it was finished.

**How it showed.** A capacity was raised after the backup, and a tenant grew into it. In the restore two tenants lost 0.3 s of packets that both of their policies allowed.

**The cause.** The restore's first survey brought the backup's capacity. The switch was then overfull, and declined every prepare, so those tenants were withdrawn to make room.

**The fix.** While the ledger is restoring, surveys tell the agent to keep a higher capacity that it has. The surveys after the restore bring the ledger's.

**The tests.** `OrdersTest.aRestoreLowersTheCapacityOnlyWhenItHasEnded` and `RestoredIsolationTest.switchesKeepARaisedCapacityUntilTheRestoreHasEnded`.

**The cost.** One field in a survey, which an earlier agent passes over. An agent that has restarted since its last survey may not know the higher capacity.
