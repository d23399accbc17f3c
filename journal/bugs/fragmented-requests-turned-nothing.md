# Requests in fragments turned no connection round (3-T51)

**Found by** a model testing [the fix of 3-N7](tracker-loses-fragments.md). No release had it.

**How it showed.** Two UDP peers could each reach the other, and the rule of the one that spoke first was removed. The other's requests of 2,000 bytes then got 0 of 15 replies, on one switch and across a link.

**The cause.** A fragment that the rules allowed by itself was sent on before the tracker had it. So it met no rule that turns a connection, and carried no opener's bit to the far switch.

**The fix** undoes that: a fragment goes round the tracker only during a ban.

**What we weighed and didn't build.** Judging a sent fragment again, with no output, would mend only its own switch. The far one needs the bit, which is known only after the fragment has left. Sending it again would deliver it twice, and a guessed bit could turn a connection that is right.

**The test.** `TrackedFragmentsTest.aRequestInFragmentsTurnsItsConnection`.

**The cost.** Requests with a short middle fragment are lost again (3-N7).
