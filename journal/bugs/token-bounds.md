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

## A token's ports

**The problem.** An operator could take a free VLAN at any port, and so send packets to another tenant's machine, or take that tenant's next VLAN.

**The choice.** From level 10 a token may list switches, ports and VLANs. The tenant's owner checks the attachments that a change adds, once the change is resolved, so rules, network files, rollbacks and dry runs all meet the same check.
It comes before the check for other tenants' attachments, so its refusal shows nothing of them. A commit that adds no attachment pays one look at each of its edits.

**Turned down,** by reasoning. A check in the API sees no file's or rollback's attachments. Refusing by default every port at which another tenant is attached would refuse the VLANs of a shared hypervisor, which the manual promises,
and would leave a machine open until its tenant's first commit. So a token without ports may still attach anywhere. `AccessTest.anOperatorAddsAttachmentsOnlyAtItsPorts` is the test.
