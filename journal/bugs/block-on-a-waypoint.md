# With a block on its waypoint, a tenant on the underlay could apply no file (3-T42)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** Even the file that was in force was refused with "this moves traffic".

**The cause.** `Blocks.findBypassed` compared the compiled rules, which have no labels yet, with the ledger's, which have. So every `towards` seemed new. The tests' fabric had no labels.

**The fix.** It labels the compiled rules first. The two other such comparisons run in the command line, where neither side has labels.

**The test.** `FileCommitTest.aBlockOnAWaypointOfTheUnderlayStopsNoFile`.

**The cost.** None.
