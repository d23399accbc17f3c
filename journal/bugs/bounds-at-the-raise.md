# An owner that lagged behind the raise let a token past its bounds (K6)

**Found by** a developer, by reading.

**How it showed.** In a test of the core, an owner began a commit before it had applied the raise to level 5. The record landed after the raise, and the token got 80 places of a table of 100, where [its bound](token-bounds.md) is 50.

**Cause.** The ledger checks the bounds of the token that a begin names, and at level 4 a begin names none.

**Fix.** At level 5 a begin that was made at level 4 is stale. Its owner has applied the raise by the time that it learns so, and judges the commits again.

**Test.** `RaisedLevelBoundsTest`, whose two cases fail without it.

**Cost.** One more record for each wave that is being begun at the moment of the raise.

**A second reader** raised the level on real processes while 16 tenants committed. None was refused, and the twelve busiest had one version for each answer. That run used the admin token, so it did not try the bound itself.
