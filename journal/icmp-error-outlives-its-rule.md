# An ICMP error about a denied connection still passes (3-T24)
<!-- topic: Bugs -->

**Found by** a model testing network files.

**How it shows.** After a deny of UDP to port 53, no reply passed, but 5 of 5 ICMP errors about that exchange did. Another tracked rule joined the two endpoints.

**The cause.** A rule sees only that an error is `related`, and the error's own header. So `GroupRules.passErrors` goes by the two sides, and not by the service.

**It is open,** and no fix was built. Open vSwitch can match the connection's own protocol and ports. Rules would need those as new fields, and each port of a tracked rule a second entry in each direction.
Judging the error as the reply that it stands for isn't possible, since no action writes the IP protocol. Noting the version in the connection's mark would lose the errors that cross a flip.

**The test.** `ConnectionTrackingTest.anErrorAboutAConnectionThatIsNowDeniedIsDropped` is expected to fail.
