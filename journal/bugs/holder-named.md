# A refusal named another tenant (K6)

**Found by** the review of `9aeba45`.

**How it showed.** A dry run told an operator's token which tenant had any port and VLAN.

**The cause.** The ledger words a refusal, and knows nothing of who will read it.

**The fix.** The controller that answers takes the name out for a token that may not read that tenant (`Holders`, `Principal.view`): in refusals, lookups,
cancellations, `heldFor` and alarms. It works on the text, because a refusal is recorded once for all readers, and those of the release before have nothing else.
Wording it for the token that sent the commit would have left an administrator's refusals open to a lookup.

**The test.** `HostileTenantTest`. No test covers the alarm.

**What it cost.** Nothing that was measured. A controller of the release before still gives the name.

**A second reader** read the paths by which a refusal reaches a caller, and found none that keeps the holder's name; this was not run. Two older alarms, of too many pinned versions and of
a failed commit's leftovers, name their tenant and are not marked as that tenant's, so by reading every token sees them.
