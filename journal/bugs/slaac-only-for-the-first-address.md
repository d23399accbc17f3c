# SLAAC was offered only for an endpoint's first address (3-X9)

**Found by** a model testing Linux hosts, at `9af0c8e3`.

**How it showed.** A host whose own address was listed second got a route and no address.

**The cause.** The advertisement compared only the address that DHCPv6 gives out.

**The fix.** It looks at all, and still offers DHCPv6 if the first is another.

**The test.** `Ipv6RouterTest.aHostMayMakeAnAddressThatIsNotItsEndpointsFirst`.

**The cost.** None.
