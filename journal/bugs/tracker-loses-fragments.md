# The user-space tracker loses some allowed datagrams in fragments (3-N7)

**Found by** a model testing network files, at `9af0c8e3`.

**How it shows.** A tracked tenant got 0 of 10 datagrams of 3,000 bytes through a Linux router that goes from an MTU of 1,500 to 1,400, and 0 of 40 of 60,000 bytes from a neighbour. Those of 46,000 bytes passed.
What was left in the store then made the agent [ban the tenant's fragments](../decisions/fragment-floods.md) for 30 s.

**The cause** is in Open vSwitch's `lib/ipf.c`. It takes no middle fragment of under 400 bytes, which no setting lowers, and holds the others for 15 s. It also gives back at most 32 fragments at once, and the rest to the next `ct`, which was a commit whose copy ends there.

**The fix** needs level 8, and is for this datapath only (`FragmentFlows`).

- Each fragment that comes back first has a copy looked up in a spare zone, which brings the rest out.
- A ban keeps fragments from the tracker, and no longer drops requests: they are judged without it. A rule in JSON may drop a reply that would pass as a request, so this is done only for a stamped slice that has the shape of a compiled file.

**What failed.** Judging every fragment before the tracker let requests with a short middle fragment pass. It was undone, since [they no longer turned a connection](fragmented-requests-turned-nothing.md) and [replies got their server banned](fragmented-replies-banned-their-server.md). With the copy's `ct` behind a `resubmit`, Open vSwitch 3.1 left the `clone` out, and the following commit took in a denied datagram. A commit's own copies came back as if new, until they were marked. We didn't try it on the kernel datapath, which reassembles, and so would send a reply's later fragments twice.

**What is left.** A datagram with a short middle fragment is never whole in the tracker, which looks nothing up for a fragment, and no action can change a fragment's length or flags. So it is lost. A reply of 90 fragments lost 14, which queued behind spent copies. An MTU of 1,100 gives no datagram over 64.

**The test.** `TrackedFragmentsTest`. Its tests of a short middle fragment are expected to fail, and so is `ConnectionTrackingTest.anAllowedDatagramPassesThoughAFragmentInItsMiddleIsShort`, for rules in JSON. None shows the loss above 64 fragments: on its ports, 30 datagrams of 90 all passed.

**The cost.** Each fragment passes the tracker once more. Table 7 has 10 more fixtures, and two entries for each tracked tenant.
