# A machine or a peer that had two ports among the live versions was cut off (PK3, TO5, 11-N27)

**Found by** a tester, with real packets on Open vSwitch, at `9596a51bd`.

**How it showed.**

- A running machine changed from `port` to `interface`. After a rollback, the end of a confirm window or the old file, it answered 0 of 10 datagrams for good (PK3). A second tester showed the same after a restore (TO5), and for a machine that had an `interface` from the start.
- A half of a peering was removed and added again, and got another port. While a mute edge kept the old version alive, 0 of 10 datagrams were answered (11-N27). By reading, a named interface fared alike.

**The cause.** Only one case of two ports for one machine was known: a numbered port that is bound already, beside a named one. A numbered port that came back found its interface taken by its own predecessor, and stored that it waits for another.
Of two ports with one id, the lower was served, whichever version was stamped.

**The fix.** Any two ports of one tenant that no version has together are a `Succession`. They share their interface, packets enter by the one that is stamped, and a peer is joined to that one. A new numbered port takes its predecessor's interface as free.

Keeping a removed endpoint's port for its return would have mended only the second bug, and only while the controller can still see the old version.

**The tests.** `BoundPortsTest.theWayBackToItsNumberNeedsNoRequestForIt` and `anInterfaceThatIsAddedAgainAtAnotherPortIsServedAtOnce`, and `PeeringTest.aHalfThatIsAddedAgainAtAnotherPortIsJoinedWhileItsOldOneAwaitsCollection`.

**The cost.** While one id has two ports, every write to that switch works the ports' entries out again.

**What is left.** A peering that moves to another switch still passes nothing between its two tenants' commits, as [the manual](../../docs/peering.md) says.
