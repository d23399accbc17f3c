# One dead controller made every tenant busy (TC8)

**Found by** a tester, at `879a69dc8`.

**How it showed.** `apply` of a folder gave 20 unchanged tenants a new version, and `cancel --all` exited with 4.

**The cause.** Any silent controller was taken to have a waiting commit for every tenant.

**The fix.** `apply` counts it only if it owns a shard.

**The test.** `ApplyAtFakeControllersTest.aSilentControllerMakesTenantsBusyOnlyIfItOwnsAShard`.

**The cost.** One more call while a controller is silent.

**What stays.** `cancel --all` still exits with 4. A cancellation also covers commits that are between owners, and a controller that is only paused may hold some although it has lost its shards. Exit code 0 would then be a wrong answer.
