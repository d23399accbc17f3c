# A restored guard no longer covered a tenant that was made again (3-O2)

**Found by** a model testing the operator's tools.

**How it showed.** A guard named a tenant that was newer than the backup. After the restore that tenant's file was applied again, and its denied packets passed.

**The cause.** A guard held only tenants' numbers, and a new tenant draws its number at random.

**The fix.** From level 7 the sealed guard has the names too, and a new tenant whose name is in a guard takes the number that is there. The guard is on the switches already, so it covers
the first packet. The versions have skipped, so this tenant is no closer to its lost history than one that the backup had.

**What we didn't do.** Binding the guard to the new number would race with the tenant's first flip. Deriving every number from the name would let two histories from old disks share a number and a version.

**The test.** `RestoredGuardsTest.aGuardCoversALostTenantThatIsMadeAgain`, and `GuardApiTest.aGuardKeepsTheNamesOfItsTenants`.

**The cost.** Up to 6.5 KB more in a guard's note. A guard from before level 7 has no names anywhere, so the restore's plan can only say that it must be added again.
