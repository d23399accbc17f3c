# A second SLAAC subnet withdrew the first (NE4)

**Found by** a tester, with Neutron.

**How it showed.** A network got a second IPv6 subnet. Running machines' first addresses were deprecated within seconds, and new machines never got theirs.

**The cause.** An attachment has one subnet of each version, and the agent advertised only that.

**The fix.** An address that SLAAC makes shows its own /64. So the agent also advertises the prefixes of up to four of the attachment's addresses that end in its host's identifier, and lie outside its subnet (`Announcement.ownAddressesBeyond`). A list of subnets in each attachment would have changed the ledger's, the API's and the switch's formats for the same result.

A running host asks for no advertisement, so it is sent one at once when it gains such an address.

**The test** is `Ipv6RouterTest.aSecondSubnetIsAdvertisedBesideTheFirst`.

**What is left.** DNS servers, the MTU and a lease by DHCPv6 still come from one subnet.
