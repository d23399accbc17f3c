# Deleted tenants used up their token for good (Y13, ST3, AC8)

**Found by** three testers, at `9596a51bd`.

**How it showed.** With a bound of 1 MB, a token that had made and deleted 17 tenants got `QUOTA` for every new machine, also after its history's time. Under Neutron, a live migration then cut its machine off. A deleted tenant's name also stayed charged to its old token, so another token was refused that name for the old one's bounds.

**The cause.** A tenant's last 100 versions stayed for ever, also once it was deleted. `Admission.chargedTo` passed on only a tenant that had never been made.

**The fix,** from level 13. At each tick, `DeletedHistories` looks at 64 tenants of each token that has used half of its bytes. One that is deleted, and whose request ids have expired, loses all but a remnant of its last step. A deleted tenant is charged to whoever changes it next, with its bytes.
At any level, a machine may move while its token is up to a quarter over the bound ([the decision](../decisions/taking-access-away.md)).

**What we didn't do.** Dropping every deleted tenant's history after a day would be simpler, but the manual promises that a rollback brings one back. Keeping it and no longer charging it would let one token fill the disks. An index of deleted tenants would miss those from before the raise.

**The tests** are `TokenUseTest.aDeletedTenantKeepsItsHistoryUntilItsTokenNeedsTheRoom`, `TokenBoundsTest.soIsOneThatHasBeenDeleted` and `TakingAwayTest.aMachineCanStillMoveJustBeyondTheBoundOnBytes`.

**The cost.** Such a tenant can no longer be brought back by a rollback, and the oldest need not go first. Its name and remnant stay on disk, and are charged to nobody.
