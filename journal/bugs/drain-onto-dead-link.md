# A drain moved working tenants onto a link that was down (3-F4, 3-J3)

**Found by** two models, testing the fabric and checking a record of requests.

**How it showed.** One link of the other spine was cut. `fabric drain --wait` moved a tenant there and said "safe to unplug", and none of its packets arrived.

**The cause.** Dead links were avoided only if all paths could avoid both them and what drains. Otherwise they counted as good. On the underlay, the choice of a waypoint ignored them.

**The fix.** `Routes` gives links lengths: what drains is very long, and what is down is longer still. So each path is the best that there is, and one compilation replaces up to three.
A `recompile` may use neither, and is refused. `rollback` now knows of dead links too.

**What we didn't do.** Having commits wait for dead links would hold up denies and rollbacks whenever BFD flaps.

**The test.** `FileCommitTest.aTenantStaysOnWhatDrainsIfTheOtherWayIsDown` and `aLeafThatIsCutOffPutsNoOtherPathOntoADeadLink`.

**The cost.** A drain lists a tenant with explicit paths or a waypoint while one of its leaves is cut off. `apply` still moves what can be moved.
