# Under a web server the Neutron driver never swept (NE1)

**Found by** a tester who laid Neutron out as Debian's packages do.

**How it showed.** No port became `ACTIVE`, and a rule that was deleted during an outage passed packets for good.

**The cause.** The loops were a driver's workers, and `neutron-rpc-server` starts none of those. The manual said that it did, and no test ran it.

**The fix.** The loops also start in each RPC worker. A lock on a file that the workers inherit lets one process of each server do the work, and another takes over when it ends. A unit of the driver's own would have been one more thing to install and to forget.

**The test.** The class `UnderAWebServer`.

**The cost.** The sweep may share its process with Neutron's RPC calls.
