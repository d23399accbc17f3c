# A connection outlived its rule if its server could open others (3-N2)

**Found by** a model testing tenant networks.

**How it showed.** With both ends on one switch, an inbound SSH session went on after its rule was removed or turned into a deny.

**The cause.** The server's next segment failed as a reply and passed as a request. That is also how a wrong guess of the tracker looks, so `reopen` made the server the opener, and the outsider's packets became replies.

**The fix.** From level 7 a connection is marked when an allowed SYN is committed, where it enters and where it is delivered. `reopen` turns a marked connection only for another SYN. The agent does this, so it covers files that are applied already.

**The second fix.** UDP has no mark, nor has TCP from before the raise or that was picked up in mid-stream, and [the fix of 3-N4](connection-the-wrong-way-round.md) spread UDP's leak to two switches. The packets of both bugs are alike, but the rules are not: in 3-N4 the rule that stays names the peer's port, and here it covers any. So the compiler now lets only a rule that names a port, or up to 4,096, turn a connection (`TurningRules`). An *open* rule still turns a SYN, TCP whose other end is judged on another switch, and what is for a machine that moves to this one. That needs no level, and takes effect with the very commit that removes the rule.

**What we rejected.** Letting a deny outrank replies: `deny` from the internet to port 123 would stop the answers to a machine's own NTP, which the manual promises. Judging by the tracker's original direction: a reply's header is that already, and the leak was that the direction changed. Never committing a delivered reply: the tag has no bit left to tell a reply from a guess.

**The third fix** is for TCP that a tracker first meets by its server, where an open rule gave no hint. The packet's own ports give one: clients pick theirs from 32,768 on.

- A segment from such a port to a lower one turns an unmarked connection if an open rule allows it as a request, also where it passes as a reply. So the connection is cut with its own rule, and outlasts its server's.
- A rule that names a port from 32,768 on [overrules the tracker](reply-turned-a-right-guess.md) again, for a segment that also comes from one.
- The exception for moves turns nothing that goes from a lower port to such a one.
- From level 9, an edge learns nothing from such a segment that leaves by a link. If both switches had lost a connection and the server spoke first, the server's switch kept its wrong guess for good, and cut the connection with the server's rule.

**What we didn't do.** Marking every guess, and cutting it when either rule goes, would end all leaks of TCP whose rule goes after the pickup. But it would cut ordinary allowed connections too, which the ports now save, and do nothing where the rule went first.

**The tests.** `ConnectionOpenersTest.aConnectionIsCutWithItsRuleThoughItsServerMayOpenOthers` and `aServersSwitchLearnsAConnectionFromTheClientThoughTheServerSpokeFirst`, `TurningTest`, and `GuessedConnectionsTest`, which puts compiled files on a real tracker.

**The cost.** A cached flow of TCP may also be keyed by SYN and ACK, and by its ports' highest bits. A switch with open rules takes up to five more entries, three more during a move, more for each such rule and each deny above it if it also answers one, and up to one for each endpoint that they reach, if any of those is its own.
The third fix turns one kind of connection wrongly: from a port below 32,768 to one above, under open rules in both directions, if it has no mark. It then goes with its server's rule. We took that for rarer and milder than the leak.
Files compile to these guesses only from level 7, since no connection has a mark below it. At first they also [turned replies that no rule allowed as requests](guess-cut-an-old-connection.md).

## What is left

After a loss, a client on port 20 that sends to port 50,051 under an open rule is the same packets under the same rules as a server on port 20 whose client has lost its rule. No switch can pass the one and cut the other.

- Where both ports are on one side of 32,768 and no rule names one, and for UDP, whoever speaks first counts as the client.
- If the rule went before the client had sent again, its segments pass as replies for as long as its server may send to it.
- UDP between fixed ports whose remaining rule is open is cut, until it has been silent for a minute.
- In a file with more groups than one run holds, some open rules' replies turn nothing.

Three cases of `GuessedConnectionsTest`, and `ConnectionOpenersTest.aConnectionThatWasPickedUpFromItsServerIsCutWithItsRuleToo`, are expected to fail.
