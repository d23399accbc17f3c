# A full table kept a port open to a stranger (3-T39)

**Found by** a test of a suspicion in [the entry on bound ports](../decisions/ports-are-bound-to-interfaces.md).

**How it showed.** Table 6 had reached its `flow_limit`. An interface went, another asked for its number, and that one was served although the agent ran.

**The cause.** Closing a port takes an entry there which no capacity counts, and the manual suggests a limit of exactly the capacity. The switch refused the whole bundle of fixtures.

**The fix.** If a bundle with such an entry is refused as too full, the agent takes the limit off table 6, and sends it again. It keeps tenants within the capacity by itself.

**What we didn't do.** A higher limit in the manual would help no bridge that is set up already.

**The test.** `BoundPortsTest.aPortIsClosedThoughItsTableIsFull`.

**The cost.** That table stays without a limit. OpenFlow doesn't say which table was full, so it may lose it for another's sake.
