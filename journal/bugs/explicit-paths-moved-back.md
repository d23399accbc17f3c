# An explicit path moved back at the next `apply` (3-T97)

**Found by** a model reading the compiler, and then shown on real processes.

**How it showed.** A drain or a dead spine moved a tenant's explicit path. After the undrain or the repair, an `apply` of an unrelated deny moved it back, and so needed the other spine. The manual says that a path stays.

**The cause.** Among equal hops only the tenant's hash chose.

**What failed.** Commit `5cdb9149` let a shortest path go first if the tenant already sent over each of its links. Two models then showed that this is no fixed point: the paths of a new endpoint can complete another for an old one.
The file that was in force then differed again for 13 of 40 tenants, and beside a block it was refused. That was worse, and was taken out. A fix must know each target's present path, which the compiled rules don't name.

**The fix,** in release 0.7.0. The rules do name it: each has a destination, and the attachments say on which switch that is. `PresentPaths` reads back which port leads to which switch, and that hop goes first among equal ones.
Of equal waypoints, one that passes the tenant's packets on goes first. Nothing is stored.

A first version took a moving machine's rules for ways to both of its places. One of the first 2,000 random sequences of files then changed at a second `apply`, so copies now count for the second place alone.

**The tests.** `FileCommitTest.anExplicitPathStaysWhereADrainHasPutIt` and the one after it. `CompilerTest` and `RandomFilesOverBlocksTest` apply every random file twice, and expect no change.
