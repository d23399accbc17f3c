# An explicit path moved back at the next `apply` (3-T97)
<!-- topic: Bugs -->

**Found by** a model reading the compiler, and then shown on real processes.

**How it showed.** A drain or a dead spine moved a tenant's explicit path. After the undrain or the repair, an `apply` of an unrelated deny moved it back, and so needed the other spine. The manual says that a path stays.

**The cause.** Among equal hops only the tenant's hash chose.

**The fix.** A shortest path that the tenant already sends over goes first, and the hash chooses among those. So does its waypoint, if its paths are explicit.
Preferring each link that is in use would have been simpler, but would pile a tenant's new paths onto its old links.

**The tests.** `FileCommitTest.anExplicitPathStaysWhereADrainHasPutIt` and the one after it.

**The cost.** A spine that returns, or is added, gets explicit paths only as tenants come or grow, or by `recompile`.
