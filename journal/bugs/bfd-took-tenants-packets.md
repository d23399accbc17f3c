# The links' BFD took tenants' packets, and obeyed them (3-F3, 3-X2, 3-X3)

**Found by** a model testing the fabric, and another testing on Open vSwitch, at `9af0c8e3`.

**How it showed.** None of 40 datagrams to UDP port 3784 crossed a link. A tenant's own BFD had every link on its way reported as down.

**The cause.** Open vSwitch gives a session every IPv4 packet for that port before table 0, unless `bfd_remote_dst_mac` is set. Tenants' packets have no outer header.

**The fix.** The agent sets it on each link's interface, to the address that Open vSwitch sends to by default. It does so whoever has enabled BFD, and before there are routes.
An interface with an operator's own `bfd_local_dst_mac` or `bfd_remote_dst_mac` is left alone.

**What we didn't do.** An address of our own would take each link down while its two agents differ.

**The test.** `OpenVswitchCableTest.aSessionOfBfdTakesNoTenantsPacketAndStillHearsItsPeer`.

**The cost.** By Open vSwitch's source, a cached flow of a link's port now matches the whole Ethernet destination. So tenants share no cached flow on a spine. That was not measured.
