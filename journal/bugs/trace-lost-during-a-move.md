# `trace` called the packets of a moved machine lost (3-T35)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** Between steps 2 and 3 of a move, every datagram arrived and `trace` exited with 5. It also didn't know `db-next`.

**The cause.** It followed a packet only to the first place, whose interface was gone, and not its copy.

**The fix.** Where the first place's port is missing or down, it follows the copy. `trace` and `probe` take the second place's name.

**The test.** `MovesTest.aTraceFollowsTheCopyOnceTheFirstPlaceIsGone`.

**The cost.** None.
