# Whole replies in fragments got their server banned (3-T52)

**Found by** a model testing [the fix of 3-N7](tracker-loses-fragments.md). No release had it.

**How it showed.** A server on its client's switch, which could also reach one UDP port of that client, gave 100 answers of 2,000 bytes a second. After 6.2 s it was banned, and no answer arrived.

**The cause.** A reply's later fragments have no ports, so the other rule sent them on before the tracker had them. Only the first was delivered as a reply, and the copy that its delivery committed waited alone in the store.

**The fix.** [All of a datagram's fragments go through the tracker](fragmented-requests-turned-nothing.md) before they are judged, so all are committed alike.

**The test.** `TrackedFragmentsTest.suchAReplyLeavesNoFragmentBehind`.

**The cost** is that of the linked fix.
