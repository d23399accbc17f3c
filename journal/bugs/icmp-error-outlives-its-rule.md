# An ICMP error about a denied connection still passes (3-T24)

**Found by** a model testing network files.

**How it shows.** After a deny of UDP to port 53, no reply passed, but 5 of 5 ICMP errors about that exchange did. Another tracked rule joined the two endpoints.

**The cause.** A rule sees only that an error is `related`, and the error's own header. So `GroupRules.passErrors` goes by the two sides, and not by the service.

**It is open.** We built a prototype in which rules have two more fields, for the connection's own protocol and port, and a file's errors are judged in the order of its rules.
On Open vSwitch with Linux hosts it let 0 of 5 errors pass after a rule's removal or a deny, where all 5 do now, and errors about an allowed exchange still passed. A file of 27 entries took 37.

**It failed in an upgrade.** Beside the built-in switch of 0.5.0, which goes on running, the tenant's next file after the raise was refused: "unsupported match field". The switches of earlier releases have no register left to carry the two values.
So it needs a second form of these entries for such switches, and `trace`, `adopt` and the checkers would have to know what an error quotes. That was not built.

Judging the error as the reply that it stands for isn't possible, since no action writes the IP protocol. Noting the version in the connection's mark would lose the errors that cross a flip.

**The test.** `ConnectionTrackingTest.anErrorAboutAConnectionThatIsNowDeniedIsDropped` is expected to fail.
