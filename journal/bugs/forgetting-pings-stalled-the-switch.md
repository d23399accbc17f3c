# Forgetting many pings stalled the switch (TF5)

**Found by** a tester, in release 0.10.0.

**How it showed.** 10,000 hosts behind a gateway had pinged a server, and the gateway got another `mac`. Other tenants' commits on that switch were refused for 12 s. With 25,000 hosts it lasted 63 s, and another tenant lost 701 of 1,167 packets.

**The cause.** Open vSwitch finds a whole tuple at once, and walks the zone for any other pattern. The agent gave whole tuples only for TCP and UDP, so each pinging address cost a walk.

**The fix.** `ConnectionFlusher` gives whole tuples for ICMP too, and for whatever is listed with ports. A protocol without ports has no whole tuple. If such connections are at over 128 addresses, the zone is walked once for each of their protocols instead.

**A second fault.** In the first test, one walk for 140 tunnels left 61 of them to the next listing. So a walk that deletes many entries passes over some. Whole tuples are now used however few the addresses are, and after a walk the zone is listed again, up to six times.

**The tests** are `forgettingManyHostsPingsTakesNoWalk` and `theirTunnelsAreAllForgottenToo` in `NewHoldersTest`.

**The cost.** In that last case the tenant's other connections of those protocols on that switch are forgotten too, and lose their replies until their openers send again.
