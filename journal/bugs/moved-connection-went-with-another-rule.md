# After two moves, a connection was cut with another rule (3-T25)

**Found by** a model testing moves.

**How it showed.** `app` could reach `db` on port 5432, and `db` could reach `app` on any. Both moved to one switch, and the second rule was removed. The server's next bytes never arrived.

**The cause.** The client's second place sees only the server's packets, and takes the server for the opener. The client's packets then passed as replies of the server's own rule, so none came to the stage that turns a connection. Removing the first rule would not have cut it.

**The fix.** What passes as the reply of [an open rule](connection-outlived-its-rule.md) is judged once more. If the first rule that covers it names its port, it turns the connection. That holds for TCP, which the mark protects if its opening was seen. It holds for UDP, and for [ports that clients pick](reply-turned-a-right-guess.md), only while a client of that rule moves here, since a server may really open an exchange from its own port.

**What is left.** Under two open rules, only [the packet's ports](connection-outlived-its-rule.md) give a hint. A file with more groups than one run holds may get none.

**The test.** `TurningTest.aRuleThatNamesThePortOutweighsAnOpenOnesReply`.

**The cost.** A switch whose endpoints also answer an open rule takes a second entry for each of their TCP ports, and for each rule above those.
