# After a second restore a guard was listed for its tenant, and stopped nothing (3-T66)

**Found by** a model testing the operator's tools, at `a963ec6e`.

**How it showed.** An older backup was restored, a tenant was made again and got a guard, and then a newer backup was restored that had that tenant. Its denied packets passed.

**The cause.** The guard kept the tenant's number of the lost history.

**The fix.** The restore adds the number that the ledger has for each name. The lost one stays, since packets carry it until the restore has flipped them.

**The test.** `RestoredGuardsTest.aLostGuardCoversItsTenantUnderTheBackupsNumberToo`.

**The cost.** Such a guard takes more entries. If they don't fit, the plan says that it is lifted.
