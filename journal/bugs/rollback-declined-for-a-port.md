# Another tenant's machine stopped an automatic rollback (3-T58)

**Found by** a model testing the operator's tools, at `a963ec6e`.

**How it showed.** A commit with a confirm window dropped a dead machine, whose port passed to another tenant's. The rollback was never made, the unconfirmed deny stayed, and the tenant's commits were refused.

**The cause.** [The fix of 3-T23](restore-served-a-stranger.md) declined every rollback to a port that serves another tenant's interface, so that no tenant can cut another off.

**The fix.** An automatic rollback closes the port, as a restore does. Its tenant still had the port when the window began, so the other's machine was not served then either.

**What we didn't do.** Barring only the returning attachment would keep the other tenant's traffic, and would need a new kind of entry for each way that a port can be served.

**The test.** `BoundPortsTest.anAutomaticRollbackIsMadeAllTheSameAndClosesThePort`.

**The cost.** Such a port is closed to all its tenants until it is bound by hand.
