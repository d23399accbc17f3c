# An edit in a confirm window stopped the rollback (ED1, ED2, ST1)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** An edit that was queued 4 ms behind a file with a window made the cluster give the rollback up. So did 9,000 machines that joined in a window, whose rollback took 68.6 MB. On a full table, 20 edits left the rollback 10 entries where it needed 50.

**The cause.** The first edit was drafted on top of the file, and saw no window. For the others, the way back was compiled and thrown away, and neither packed, admitted nor reserved.

**The fix.** No edit of machines is drafted on top of a commit with a window. `WayBack` [drafts the very rollback](../decisions/the-way-back.md) after each edit, and the step reserves what that needs.

**The tests.** In `WayBackTest`: `anEditThatQueuesBehindAWindowIsJudgedByItsRollback`, `anEditIsRefusedIfItLeavesItsRollbackNoRoom`, `theRoomThatEditsAddToARollbackIsKeptFromOthers` and `anEditIsRefusedIfItsRollbackWouldBeTooLargeToRecord`.

**The cost.** An edit in a window also packs and examines its rollback. `Step.reserves` needs format level 13. At level 12 the edit is admitted in the same way, but another tenant may take the room afterwards.
