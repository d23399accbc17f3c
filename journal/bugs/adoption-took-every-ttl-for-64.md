# An adoption took every time to live for 64 (TO1)

**Found by** a tester, at `879a69dc8`.

**How it showed.** Two tenants were moved with no finding, and the BGP session of each was cut. One's old flows allowed port 179 only with `nw_ttl=255`, which the import made a drop. The other's were a plain wire, and its hosts sent with a time to live of 1.

**The cause.** The walk fixed the field at 64. And each link of hitless takes one off, where the old flows took none.

**The fix.** The field is no longer read, so a flow that matches it is an `unknown` finding. That mends the first tenant's case, and that of a flow which denies one value.

**The test.** Two cases of `AdoptionTest.aFlowThatNoRuleCanSayIsNamed`.

**The cost.** The rules for such flows must be written in the network file.

## What is left

The plain wire's case is open, and `AdoptionTest.aPacketThatNeedsItsTimeToLiveOnALinkIsFound` shows it. These ways were weighed, and none was built:

- **A finding wherever old flows cross a link without `dec_ttl`.** That is true of almost every tenant with two switches, so every move would need `--accept`, and every procedure written for 0.9.0 would stop. It needs a kind of its own, so that accepting it hides nothing else.
- **The far edge gives the time to live back.** A packet with 1 is dropped at the first link, and OpenFlow has no action that adds to the field.
- **The gate maps low values to an unused range, and back.** That alters real packets in that range, and doing the same for 255 would defeat the receivers that check it.
- **Such packets stay with the old flows.** Any sender could then get past the rules and the guards.

The real cure is a hop limit that is not the packet's own. That changes every switch's flows, and the promise P71.
