# A full tracker was silent
<!-- topic: Bugs -->

**Found by** a model running a small cloud on the system.

**How it showed.** One machine sent datagrams to 45,000 ports. Another machine of its tenant could then open no connection. `trace` said that the packet was delivered, and no status, metric or log line changed.

**The cause.** Open vSwitch refuses a commit beyond a zone's limit, and tells nobody.

**The fix.** `ConnectionCounts` asks for the zones' counts every 3 s, and calls a zone full from 98% of its limit on. The agent logs that, and tells every controller, from level 10 on. They keep it beside the stream, as they keep the edge ports, so it decides nothing and costs the ledger nothing. `status`, `status TENANT`, `trace`, the gauge `hitless_full_trackers` and its alert show it.

**What we didn't do.** Open vSwitch's counter of refused connections is for the whole datapath, and names no tenant. Asking only when somebody runs a command would leave no log line and no alert.

**The tests** are `ConnectionTrackingTest.theControllersHearWhileAZoneIsFull` and `PortsIT.aFullTrackerIsShown`.

**The cost.** One call to Open vSwitch every 3 s for each 1,000 tracked tenants of a switch. A zone that is full for a shorter time may be missed.
