# A rebooted switch got no routes, and its links were shown as up (3-T54)

**Found by** two models testing [the fix of 3-J7](blank-spine-draws-traffic.md), before its release.

**How it showed.** After a plain reboot, a leaf's tenants stayed cut off, in four runs of six. A rebooted spine was no detour. No link was listed as down.

**The cause.** The blank switch reported its links as unproven with BFD down, and then only with BFD down. Both are the same fault, so `LinkStates` counted no change, though the second no longer keeps a link out of the routes. With no routes BFD stayed down, and nothing changed again.

**The fix.** That counts as a change.

**The test.** `BlankSpineTest.theyComeIntoItsRoutesOnceTheyAreProven`.

**The cost.** None.
