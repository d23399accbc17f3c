# A suspended host accepted a revoked token

**Found by** a model that read [the check of tokens](../decisions/revoking-tokens.md). The fault model left it out.

**How it showed.** If both clocks stand still during a suspend, a controller that wakes takes its copy of the ledger for under a second old. It accepted a token whose revocation had long been answered.

**The cause.** The check rested on a lease, and so on a clock.

**The fix.** A call waits for a read of the ledger that began after it came. A commit still goes by the lease, since the ledger ignores its record if the token is gone. A repeat or a dry run has no record, and waits for a read before its answer.

**The test.** `FrontDeadlineTest.aTokenThatTheLedgerHasJustLostGetsNoAnswer`. No host was really suspended.

**The cost.** One more read of the ledger for each call but a new commit, and two for an administrator's change. Calls share those reads. The first admin token needs none.
