# A rollback brought outdated rules back unseen (4-P1)

**Found by** a model [testing packets](../runs/packet-tests-for-0.7.0.md#what-was-found) on real processes.

**How it showed.** Stray segments reached a port after a rollback to a version from 0.6.0. No alarm named the tenant, and `recompile --outdated` left it out.

**The cause.** Each controller looked at all policies once, and never again after none was left.

**The fix,** from format level 11. The ledger lists each tenant that was rolled back, under the number of its last such commit (`RolledBackTenants`). The watch follows that list, and a request for the outdated tenants checks the entries that the watch has not reached yet.
The look at all policies is made once for each level. That finds the rollbacks from before the raise, and whatever a later release calls outdated.

| other option, by reasoning | why not |
|---|---|
| Follow the recent commits in memory | They are the last 10,000, so a controller that was away would read all policies again. That takes 18 minutes for 180,000 tenants |
| Let the owner record that a step is outdated | It would compile a file in every rollback, and a later release could not change the verdict |
| Compile the file again in the rollback | An automatic rollback must not fail, and must bring back exactly what worked |

**The tests** are in `OutdatedPolicyTest`.

**The cost.** Two small keys for each tenant that was ever rolled back. After a start, a controller reads those tenants' policies, 5 ms apart.
