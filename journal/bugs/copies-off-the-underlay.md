# One dead link cut off a moving machine's second place (3-N11)

**Found by** a model testing network files.

**How it showed.** In a triangle, the link between the two places failed, and the new place got nothing.

**The cause.** The copies took one explicit path, also for a tenant on the underlay.

**The fix.** They go `towards` the second switch.

**The test.** `MovesTest.theCopiesTakeTheUnderlay`.

**The cost.** None.
