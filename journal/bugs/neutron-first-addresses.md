# A port in Neutron lost its lease, or got no route (NE3, NE9)

**Found by** a tester, in plain use.

**How it showed.** A port at 10.0.1.30 also got 10.0.1.200, and its renewal was refused (NE3). The port at `::1` of a subnet had no default route (NE9).

**The cause.** DHCP leases an endpoint's first address, and the driver sorted them as text. It also wrote `::1` as each IPv6 gateway, and the gateway's holder gets no route.

**The fix.** Addresses keep the order that they have in the file. The gateway moves to the end of the subnet when a port takes its address, and stays there.

**The test.** `test_a_further_address_goes_last…` and `test_the_ipv6_gateway_makes_way…`.

**The cost.** The file alone knows the order, so a port that is disabled and enabled again has its addresses sorted anew. In a tiny IPv6 subnet whose addresses are all in use, one port still has no route.
