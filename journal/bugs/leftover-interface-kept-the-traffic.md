# A leftover interface with the same id kept the traffic (Y15)

**Found by** a tester, after a report about another controller, at `9596a51bd`.

**How it showed.** A container was started again before its old sandbox was unplugged. The old interface got 10 of 10 packets and the new one none, and the interface was listed as up with no trouble.

**The cause.** Of the interfaces with one id and a carrier, the one with the lowest number was served, which is usually the oldest. No status said that there were two.

**The fix.** The newest is served: the one with the highest `ifindex`, or else the highest number. That needs no memory, so every agent decides alike. The port's status names the others in `unservedTwins`, and the tenant's troubled ports list it.
It raises no alarm, since the port works.

**The tests.** `BoundPortsTest.ofTwoInterfacesWithOneIdTheNewerIsServedAndTheOtherIsReported` and `PortsIT.aBarredAttachmentIsShownToItsTenantAloneAndATwinOfAnInterfaceToAll`.

**The cost.** Where an id is doubled at the upgrade, the traffic moves to the newer interface.
