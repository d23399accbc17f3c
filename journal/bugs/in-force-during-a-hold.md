# During a restore's hold, `apply` called a deny in force (3-D6)

**Found by** a model testing losses.

**How it showed.** The backup had a deny that a lost version lifted. Applying that file said "in force" and "unchanged", while its packets passed.

**The cause.** The answer came from a ledger that was known to be behind the switches.

**The fix.** While the ledger may have lost records, `inForceVersion` is 0 and every commit is `COMMITTED`, with all edges pending. So `apply` makes its commit, which waits for the hold,
and `plan --exit-code` gives 8.

**The test.** `RestoreIT`.

**The cost.** One more question to the deciding thread for each lookup or status. Commits pay nothing.
