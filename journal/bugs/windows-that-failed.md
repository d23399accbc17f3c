# Confirm windows that ended early, or in no rollback

**Found by** two testers, on real processes at `2494707e`.

| how it showed | the cause | the fix |
|---|---|---|
| A faulty move off a draining spine was never rolled back | The rollback was checked like a new change, refused as `INVALID` and given up | An automatic rollback is checked against the fabric with nothing draining |
| Nor was it if the old link was removed within the window | `FabricChange` looked only at live versions | From level 5 it also refuses to take a switch, port or capacity that is [reserved](way-back-taken.md) |
| After the ledger had stalled for 5 s, a window of 6 s ended after 1 s | Its agreed end was counted from when the commit record was proposed | An owner that saw the commit goes by its stopwatch. For the next owner, from level 5, the tenant's next record sets the agreed end |
| A rollback of 400,000 rules never happened, and held up the switch | Each attempt was undone after 10 s and begun again, with no alarm | An attempt that has begun goes on while no other commit of the tenant waits. [That was not enough](rollback-and-a-busy-agent.md). An alarm comes after a minute |

**The tests.** `RollbackTest`, `FirstLevelRollbackTest`, `RoomTest` and `AlarmPrivacyTest`.

**What it cost.** A switch or link can't be removed until the windows that moved tenants off it are over or confirmed. If an owner dies between the commit record and its next one, the window
starts again with its successor.

**What was not chosen.** A time-out that doubles would have had to survive handovers, and would have kept a confirmation waiting for as long.

**A second reader** ran the drained and removed paths again, which passed, and the rollback of 400,000 rules, which still failed and [has been mended](rollback-and-a-busy-agent.md).
Windows that began under `9aeba45` or beside it ended no sooner than they should, through an upgrade, a raise of the level and restarts. The stall was only read, and not run again.
