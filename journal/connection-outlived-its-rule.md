# A connection outlived its rule if its server could open others (3-N2)
<!-- topic: Bugs -->

**Found by** a model testing tenant networks.

**How it showed.** With both ends on one switch, an inbound SSH session went on after its rule was removed or turned into a deny.

**The cause.** The server's next segment failed as a reply and passed as a request. That is also how a wrong guess of the tracker looks, so `reopen` made the server the opener, and the outsider's packets became replies.

**The fix.** From level 7 a connection is marked when an allowed SYN is committed, where it enters and where it is delivered. `reopen` turns a marked connection only for another SYN. The agent does this, so it covers files that are applied already.

**The second fix.** UDP has no mark, nor has TCP from before the raise or that was picked up in mid-stream, and [the fix of 3-N4](connection-the-wrong-way-round.md) spread UDP's leak to two switches. The packets of both bugs are alike, but the rules are not: in 3-N4 the rule that stays names the peer's port, and here it covers any. So the compiler now lets only a rule that names a port, or up to 4,096, turn a connection (`TurningRules`). An *open* rule still turns a SYN, TCP whose other end is judged on another switch, and what is for a machine that moves to this one. That needs no level, and takes effect with the very commit that removes the rule.

**What we rejected.** Letting a deny outrank replies: `deny` from the internet to port 123 would stop the answers to a machine's own NTP, which the manual promises. Judging by the tracker's original direction: a reply's header is that already, and the leak was that the direction changed. Never committing a delivered reply: the tag has no bit left to tell a reply from a guess.

**What is left.** If a tracker has lost a connection and the server speaks first, its packet is an allowed request like any other, and nothing in later packets says otherwise. Only TCP to a named port is [put right](moved-connection-went-with-another-rule.md), by the client's next segment while the rule stands. The exception for moves also lets a connection outlive a rule that goes during one. Between peers with fixed ports whose remaining rule is open, the two bugs are the same packets under the same rules. There we now cut the exchange, and requests get replies again once it has been silent for a minute. TCP under two open rules on one switch, picked up from its server, is likewise cut with the server's rule, and stays cut.

**The test.** `ConnectionOpenersTest.aConnectionIsCutWithItsRuleThoughItsServerMayOpenOthers`, beside `aConnectionThatWasPickedUpInMidStreamCanStillBeTurned`. `TurningTest` has the second fix, and `aConnectionThatWasPickedUpFromItsServerIsCutWithItsRuleToo` is expected to fail.

**The cost.** A cached flow that delivers TCP may also be keyed by SYN and ACK. A switch with open rules takes up to three more entries, and up to one for each endpoint that they reach, if any of those is its own.
