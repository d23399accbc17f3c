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

## What the guesses left

After a loss, a client on port 20 that sends to port 50,051 under an open rule is the same packets under the same rules as a server on port 20 whose client has lost its rule. No switch can pass the one and cut the other. Each refinement above chose one of the two by the ports, and left a leak. The plainest: a connection to port 22 was cut with its rule, the client's switch restarted, the server repeated a segment under its own outward rule, and the client's segments reached port 22 again.

## No more guesses

From level 10 an edge remembers a TCP connection only on a fact: it saw an allowed SYN, the entering edge says so by the `OpenerBit`, or a rule vouches for the sender. A rule vouches by `reopen` beside `"reply": false`, which a file compiles to only where the rule names the server's port. Any other segment passes or not by the rules, and is only looked up, so that a connection which the edge has stays alive. The guesses of `TurningRules` about TCP are deleted.

| option | outcome |
|---|---|
| Learn only from a SYN or the bit | It ends the leak, but cuts every connection when tracking begins, and when one switch has both ends and restarts |
| **Also from a rule that names the server's port** | Chosen. The operator has stated who the server is |
| Also from a high port to a low one, always or during moves | Not built. It keeps most connections of open rules, and keeps the leak for a server on a high port. A leak ranks above a loss |
| Let the agent see for itself that a rule names a port | Not built. It would cover old policies, but a wide range is stored as narrow blocks, and the built-in switch of 0.6.0 has no bit left to note it |
| A second bit on links, by which the server's edge teaches the client's | Not built. It would save a connection whose edges forget it one after the other, but the stamp has no bit left |

A client may pick the very port that a rule names, so a segment from a port below 32,768 to one above vouches for nothing.

**Where it meets the rest.**

| it assumed | now |
|---|---|
| An upgrade keeps connections | The raise changes only fixtures, and what was guessed before stays in the tracker (`connectionsFromLevel9GoOnAfterTheRaise`) |
| Every edge that knows an opener says so | It didn't [beside a dead switch](connection-the-wrong-way-round.md#beside-a-dead-switch), and does now |
| `reopen` needs `"reply": true` | The relaxed form is refused below level 10, and files compile without it there. They also lack the deleted guesses, so between the upgrade and the raise an open rule corrects no wrong guess |
| A drain compiles a file to the same rules | It keeps the form that the policy has |
| A moved machine's connections go on | A server's do. A client's new edge doesn't learn those of an open rule, which go on by the server's edge alone |

**The cost** is the known issue 4-T1: an open rule's connection is cut once neither edge knows it (`anOpenRulesConnectionGoesOnThoughNoEdgeKnowsIt` is expected to fail). A policy that was compiled earlier vouches for nothing until its file is applied again.

**UDP** has no opening. A datagram that a rule allows and that its receiver's edge doesn't know is a request, and gets replies, whatever came before it.

**The tests** are `GuessedConnectionsTest` and `ConnectionOpenersTest`. Those that asserted a guess now assert the same under a rule that names the port.
