# Another tenant took the room of a rollback's IPv6 twins (3-R8)

**Found by** a model testing rollouts. That [the ledger counts no twins](../decisions/ipv6.md#twins) was known.

**How it showed.** Beside an IPv6 rule, 600 attachments took 1,200 of 2,000 entries. A commit with a window deleted that rule, and another tenant added 1,000. The switch then declined the rollback.

**The cause.** The ledger's sums go entry by entry, and a twin depends on the rules beside it.

**The fix.** Twins at most double a table's use. So only when a change adds to a table of attachments that would be over half full are they counted, from that switch's slices and what rollbacks would put back (`TwinUsage`).
Owners do so at any level. From level 7 so does the ledger, which settles races, and refuses to lower a capacity below them.

**What we didn't do.** A stored sum would have needed every policy read at the raise. A token's share of a table still leaves twins out.

**The tests.** `TwinUsageTest`, which failed without the fix.

**The cost.** Such a change reads every tenant's slice of that switch, on each controller's deciding thread. That was not timed.
