# One token filled tables and disks (K6)

**Found by** the review of `9aeba45`.

**How it showed.** An operator's token filled a leaf, so that another tenant could add no deny. It also stored 150 MB on every controller in 27 s, under new tenant names.

**The cause.** Every limit was a tenant's, and a token with a pattern can make any number of tenants.

**The fix.** A tenant is charged to the first operator's token that changes it. `TokenUse` sums each token's tenants, bytes and table entries, and
[three bounds](../../docs/security.md#the-bounds-of-an-operators-token) apply. The ledger checks them at each begin, since waves of several owners race, so they start with level 5.
The refusals of those tenants share the token's room.

**The tests.** `TokenUseTest`, `TokenBoundsTest` and `HostileTenantTest`.

**What it cost.** An operator that needs over 100 tenants or half of a table is refused until an option is raised. Operators' and administrators' commits of one tenant share no wave.
Each record of a charged tenant takes two more reads of the store and a recount, which was not measured.

**What was not chosen.** Charging the last token that changed a tenant would let two tokens pass tenants to each other, and create without end.
Counting only committed rules would let one token hold a whole table, half of it for a rollback.

**Limits.** Two tokens can fill a table. A creation that loses a race for the last place leaves an empty tenant, which nobody is charged for.

**A second reader** had an operator and the administrator race some 300 commits, with windows and short time-outs, while one controller was restarted and another refilled. Dry runs under twelve names
then gave one sum for the token, the same after a restart of all, and 0 once its tenants were empty. Reading found no lasting way past a bound; the bound on bytes was not run, and at that bound an operator's confirmation [was refused too](commits-that-undid-others.md).
