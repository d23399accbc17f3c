# Forgetting a ping of IPv6 aborted Open vSwitch (TF1)

**Found by** a tester, in release 0.10.0.

**How it showed.** A machine sent one ping of IPv6, was removed, and its address went to a new machine. `ovs-vswitchd` 3.1.0 then died on every edge that had tracked the ping, for all tenants.

**The cause.** The agent had the switch forget the address's connections by a pattern that named only the address. The user-space tracker deletes each match by its tuple, and aborts when that is one of ICMPv6. Our tests of IPv6 had sent only datagrams.

**The fix.** In user space, each pattern for IPv6 names one protocol that the zone's listing has shown, and never ICMPv6 (`ConnectionFlusher`). To skip only the addresses with a listed ping would not do, since a ping may come between the listing and the deletion.

**The test** is `NewHoldersTest.openVswitchOutlivesTheForgettingOfAnAddressThatHasPingedInIpv6`, which lost its switch before.

**What is left.** The ping's entry stays until it has been idle for 30 s, so replies with its id reach the new holder. The only other way to delete it is to empty the zone, which would cut all of the tenant's connections. The same test shows that as a known bug.
