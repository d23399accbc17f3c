# Going back to 0.7.0 or 0.8.0 after the raise was not refused (OP3)

**Found by** a tester of 0.9.0. `cluster upgrade --to 0.8.0` stopped a controller at level 12, and the old release could not start.

**The cause.** The table of earlier releases ended at 0.6.0, and a name that it lacks passes. The same line had been forgotten once before.

**The fix.** The table has every earlier release, and their levels follow from their order.

**The test.** `ReleaseTest` demands a release for each level below the newest, so the next new level fails it until the table has grown. It was written with the fix, and was not run without it.
