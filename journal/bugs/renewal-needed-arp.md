# A host with DHCP never learnt of its new address (3-X4)

**Found by** a model testing Linux hosts, at `9af0c8e3`.

**How it showed.** After its address was changed, none of a host's 47 renewals was answered.

**The cause.** A renewal is a unicast, and the edge no longer answers ARP from the old address. With no rebinding time, a client broadcasts only after six days.

**The fix.** A lease has a rebinding time, 10 s after its renewal time.

**What we didn't do.** Answering ARP from any source would change tenants' entries, which takes a format level.

**The test.** `HostServicesTest.aSuccessorWithNoControllerRenewsTheLeaseAndRewritesNothing`.

**The cost.** None.
