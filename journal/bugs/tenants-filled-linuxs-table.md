# Eight tenants' connections filled Linux's table (3-T75)

**Found by** reasoning, when tracking was built.

**How it showed.** In the guest, the agent left `nf_conntrack_max` at Linux's default, which is one connection for each bucket: 65,536 there, and 262,144 on a server. Each tenant may have 32,768. With the table cut down until it was full, a host's new datagram was dropped. We did not fill eight zones.

**The cause.** The agent bounded each zone, and left the sum to the operator.

**The fix.** It raises the bound to twelve connections for each bucket (`KernelTracker`). Linux sizes the buckets by the machine's memory, so a server gets the three million that the user-space tracker has.

**What is left.** 96 tenants at their limits fill that too, as the manual says.

**The test.** `KernelTrackerTest.linuxsDefaultTableGetsRoomForNinetySixFullZones`, on a folder that stands in for `/proc`.

**The cost.** A full table takes about 1 GiB, and has longer chains. The machine's own connections get that room too.
