# A guess by ports cut connections after an upgrade (3-T100)

**Found by** a model testing the upgrade from 0.3.0. No release had it.

**How it showed.** TCP from port 20,000 to 50,051, under a rule without ports, lived through the upgrade and the raise. The tenant's next file, which removed nothing, cut it for good. So did a restart of Open vSwitch, or the start of tracking.

**The cause.** No connection from below level 7 has a mark. [The third fix of 3-N2](connection-outlived-its-rule.md) took the server's reply for a client's segment by its ports, and turned the connection, though no rule let the server send anything but replies.

**The fix.** The ports turn a reply only if the first rule that covers it as a request allows it (`TurningRules`). So a guess by itself cuts nothing.

**What we didn't do.** A second mark for connections that were learnt in mid-stream would tell the old ones apart. But in user space the delivering switch commits without a lookup, and so doesn't know what is new.

**The test.** `GuessedConnectionsTest.portsTurnNoReplyThatIsNotAllowedAsARequest`, and `misleadingPortsOutweighNeitherAnOpeningNorARuleThatNamesOne`, which was expected to fail.

**The cost.** It undoes a part of that fix. A connection whose rule went before a switch met it by its server is the same packets under the same rules, and goes on, as in 0.5.0. The guess cut it after one segment.
`itIsCutAgainIfItsRuleHadGoneBefore` is now expected to fail for the later segments too. Where open rules allow both directions, a connection with such ports is still turned, and goes with the wrong rule.
