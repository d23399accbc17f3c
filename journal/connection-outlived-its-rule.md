# A connection outlived its rule if its server could open others (3-N2)
<!-- topic: Bugs -->

**Found by** a model testing tenant networks.

**How it showed.** With both ends on one switch, an inbound SSH session went on after its rule was removed or turned into a deny.

**The cause.** The server's next segment failed as a reply and passed as a request. That is also how a wrong guess of the tracker looks, so `reopen` made the server the opener, and the outsider's packets became replies.

**The fix.** From level 7 a connection is marked when an allowed SYN is committed, where it enters and where it is delivered. `reopen` turns a marked connection only for another SYN. The agent does this, so it covers files that are applied already.

**What is left.** A connection that is older than the raise, or that the tracker has lost and picked up in mid-stream, has no mark, and can still outlive its rule so. Nothing in its segments says who opened it. In UDP the server's datagram *is* an allowed request.

**The test.** `ConnectionOpenersTest.aConnectionIsCutWithItsRuleThoughItsServerMayOpenOthers`, beside `aConnectionThatWasPickedUpInMidStreamCanStillBeTurned`.

**The cost.** A cached flow that delivers TCP may also be keyed by SYN and ACK.
