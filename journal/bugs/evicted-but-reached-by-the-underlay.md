# The underlay carried packets into the rules of a refused commit (3-R1, 3-J1)

**Found by** two models, one testing rollouts and one checking a record against the promises.

**How it showed.** A leaf held the rules of a refused commit, and was evicted while a spine's agent was down. The next commit went on at once, under the refused one's number. The spine
still carried its packets to that leaf, which delivered 20 of 20 that no version allowed.

**The cause.** `IsolatedSwitches.openWaysTo` counted a neighbour only if the tenant's own slice there named the link. The underlay needs no slice.

**The fix.** If a policy sends towards a switch that is cut off, every neighbour that has yet to close its link is a way there. Routes are not consulted, since they change without commits.
Owners wait so at any level. The ledger's own judgements change at level 7, so only then does evicting that spine close its links. The same mistake was in three more places:

- An edge that was removed while it was behind counted as shut out, though a spine had yet to close the link (level 7).
- `IN_FORCE` was said while a spine's link led to another instance of a target.
- A commit could begin to send towards a switch whose links were all closed. An automatic rollback still may.

**What we didn't do.** Asking "may the policy send from this port?" everywhere would let one silent spine stop every commit on the underlay.

**The tests.** `CarriedWaysTest`, all of which failed without the fix.

**The cost.** After an eviction, such a tenant's commits wait for every neighbour's agent. In a fabric with an underlay, the tenants that an evicted edge had pinned wait for every
switch that is closing a link once that edge is removed, since the ledger no longer knows what it stamps.
