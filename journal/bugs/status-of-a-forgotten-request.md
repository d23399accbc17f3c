# `status` did not find a tenant that exists

**Found by** a tester.

**How it showed.** An edge had been silent for longer than request ids are kept. `hitless status shop` exited with 3, "not found".

**The cause.** It looked up the latest version's request id, for one row.

**The fix.** The row is left out. **The test** is `TrueExitCodesTest.aTenantIsShownThoughItsLastRequestIdIsForgotten`. It cost nothing.

**A second reader** reran the tester's script. Once the id had expired, `status` showed the tenant without that row, and exited with 0.
