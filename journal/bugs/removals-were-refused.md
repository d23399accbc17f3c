# A machine could not be removed on a full table, or at its token's bound (LI4, Y12)

**Found by** two testers, at `9596a51bd`.

**How it showed.** On a full table, deleting one of 64 machines with neighbouring addresses was refused as `TABLE_FULL`, and the machine went on sending. At a token's share of the table, or its bound on bytes, the answer was `QUOTA`. There 32 of 32 removals were refused.

**The cause.** Neighbours share an entry, which a removal splits. The bounds let only those commits pass that put no entry.

**The fix.** A request that meets a quota or a full table gets a second look (`Relief`). If it only removes or denies, it has wider bounds, and `Sparing` keeps the entries that the switches have. That holds for edits, files, changes in JSON and deletions, and for the bound on a tenant's request ids too. [The decision](../decisions/taking-access-away.md) has the reasons.

**The tests** are `TakingAwayTest` and `SparingTest`.

**The cost.** Such a request is compiled twice, and the tenant's next edit is compiled whole. A token can take 62% of a table in place of 50%, and 512 MiB more than its bytes. A growing file or edit takes one more job before it is refused.
