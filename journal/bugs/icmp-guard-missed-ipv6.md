# A guard for ICMP with an IPv6 address stopped no ping (3-N13, 3-F12)

**Found by** a model testing network files, and one testing the fabric.

**How it showed.** `guard add --protocol icmp --to 2001:db8::/32` was in force, and every ping was answered.

**The cause.** Protocol 1 became 58 only in the IPv6 twin of a match that had no address.

**The fix.** `GuardHandler` records protocol 58 for every match of IPv6 that names 1.

**What we didn't do.** `GuardSpecs.matches` runs in replicas and agents too, so a change there would have changed what level 6 means.

**The test.** `GuardApiTest.icmpWithAnAddressOfIpv6IsIcmpv6`.

**The cost.** Such a guard that is stored already must be added again.
