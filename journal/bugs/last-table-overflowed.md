# An acknowledged commit overflowed table 7 at its flip (3-R7)

**Found by** a model testing rollouts.

**How it showed.** With 22,000 attachments on a built-in switch, a commit stayed `COMMITTED`, and its deny never took effect.

**The cause.** Each attachment with addresses takes three entries of table 7, or six with IPv6, from its flip on. The agent limited that table to 65,536 whatever the capacity.

**The fix.** The limit grows by twice the capacity, which no kind of attachment can use up.

**The test.** `PipelineLayoutTest`.

**The cost.** None.
