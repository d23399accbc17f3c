# Plain use left fragments in the tracker, and got their tenant banned (3-T26)

**Found by** a model testing moves and denies.

**How it showed.** On the user-space datapath, all of a tenant's fragmented datagrams were dropped once one host sent 50 large ones a second to a denied port, or after step 1 of a move within one switch.

**The cause.** A denied datagram's later fragments pass, and wait for the first in each tracker that commits them. In such a move each fragment was committed twice, and the last one's second copy stayed. Either led to [a ban](../decisions/fragment-floods.md) of the whole tenant.

**The fix.** From level 8 a move's copy of a fragment isn't committed, the agent first bans only the sender, and [a ban drops no request](tracker-loses-fragments.md).

**What is left.** Those later fragments reach their host, as the manual says and as without tracking. At that rate they fill Linux's own store of 4 MiB, and that host then reassembles nothing. With a larger store on the host, the other sender lost no datagram or reply.

**The test.** `TrackedFragmentsTest.oneSendersLoneFragmentsCostNoOtherSendersReplies` and `aSecondPlaceOnTheSameSwitchLeavesNoFragmentBehind`.

**The cost.** A sender's fragments stop counting as replies when 600 wait, in place of 1,000.
