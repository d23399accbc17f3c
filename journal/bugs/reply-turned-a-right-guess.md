# A reply turned a connection that the tracker had guessed right (3-T53)

**Found by** a model testing [the fix of 3-T25](moved-connection-went-with-another-rule.md). No release had it.

**How it showed.** The internet could reach `app` on ports 50000-51000, and `app` had an outward connection from port 50500. After a restart of Open vSwitch, removing the inward rule cut that connection.

**The cause.** The server's replies fitted a rule that names its ports, so they turned the connection, which had no mark after the restart.

**The fix.** A rule with a port from 32,768 on overrules the tracker only for a segment that also comes from such a port, or while one of its clients moves to the switch.

**What is left.** A client that picks a port which such a rule names, if that is a lower one or its server's is from 32,768 on too.

**The test.** `TurningTest.aRuleForPortsThatClientsPickTurnsNoReply`.

**The cost.** Outside a move, a wrong guess about a server on such a port is not put right if its client has a lower one (3-N2).
