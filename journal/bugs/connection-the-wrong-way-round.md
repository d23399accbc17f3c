# The server's switch never corrected who opened a connection (3-N4)

**Found by** a model testing tenant networks.

**How it showed.** Allowed requests got no replies for as long as they went on: after the rule for the other direction was removed, if the server had spoken first or first after its switch's restart, and after client and server had moved to one switch.

**The cause.** Only the switch where a packet enters judges it. The other committed whatever it delivered, and so kept an entry that was the wrong way round alive.

**The fix.** From level 7 the entering switch sets a bit of the Ethernet source on the packets of a connection's opener (`OpenerBit`), and the delivering switch turns its entry round for those. For TCP that takes a [marked](connection-outlived-its-rule.md) connection, and passes the mark on. A guess is never passed on, or a connection would outlive its rule across two switches too. The kernel turns an entry only for a packet that it has looked up, so there the copy is looked up first.

**Which bit.** It is the version's highest. Switches hear of a raise at different times, and one whose agent dies may not for long. Such a switch gives a packet with the bit to its newest row. So an edge sets it only from the first series that it begins to stamp after the raise, for which that row is the right one.

**What failed.** We first took the source's group bit. A model testing the fix found that a link through an Ethernet bridge drops such frames, and that a switch which tracked nothing for the tenant left the bit on frames for hosts without a `mac`. Both are mended, and tested.

**It spread 3-N2.** That model also showed that an inbound exchange of UDP outlived its rule across two switches, if the server sends again and a rule of its own allows that. These are the very packets of this bug's first case, and we first took it that no design passes the one and cuts the other. [The rules tell them apart](connection-outlived-its-rule.md).

**The test.** `ConnectionOpenersTest.anOpenersPacketTurnsTheConnectionWhereItIsDelivered` and `onlyAKnownOpenersPacketsSaySoOnALink`.

**The cost.** Two entries of table 0 for each link. For a tenant from before the raise, the fix begins with its next commit.

## Beside a dead switch

An edge began to set the bit only with a new series, and not while any leftover of its tenant was silent, since that switch might have missed the raise to level 7. A switch that a machine had been moved off because it was dead stayed such a leftover. So the machine's new edge never named an opener, 40 of 40 allowed requests got no reply, and its banned fragments had the old form too.

No switch below level 9 runs now. So the flag and the wait for a series are deleted: every edge writes the latest form, and converts what it finds in an older one (`aNewEdgeNamesOpenersInTheMiddleOfASeries`).
