# A link in use could be removed after a reboot of the controllers

**Found by** seed 1012704 of the simulation, on a build before 0.9.0.

**How it showed.** Most controllers had started without proofs, and the hold was waiting for a switch. An edit of the fabric then removed a link that a tenant's rule used, and was not refused (P112). That tenant's packets would have been dropped once the hold had ended by itself.

**The cause.** Before a restore such an edit must pass, since the lost history may have made it and no tenant can be moved. The ledger allowed it whenever it may have lost records, which later came to include every unproven start.

**The fix.** While nothing but an unproven start holds the cluster, the proposer checks an edit as it would at other times. Once a switch has refuted the start, or after a backup or a forced start, the link can be removed as before. The ledger's own rule stays, so old logs replay alike and the fix works at every level.

**The test.** `UnprovenStartTest.aLinkThatATenantUsesCannotBeRemovedMeanwhile`, which failed first.

**What is left.** An edit that was proposed just before the start was recorded, and lands just after it, is still let through.
