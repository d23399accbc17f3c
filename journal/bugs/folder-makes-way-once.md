# Tenants of a folder made way for each other only once (3-A12)

**Found by** a model testing the clients.

**How it showed.** Six tenants each took the VLAN that the next gave up, and four were refused.

**The cause.** There were two rounds, and the second sent all blocked files at once.

**The fix.** `BatchApply` checks the blocked files again after each round, for as long as any comes free.

**The test.** `ManyTenantsIT.eachTenantOfAFolderMayMakeWayForTheNext`.

**The cost.** A dry run for each blocked file in each round.
