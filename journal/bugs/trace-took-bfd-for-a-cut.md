# `trace` called packets lost that all arrived (3-T81)

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** An agent was down when the fabric first used the underlay, so BFD ran at one end of its links. Every trace of an explicit path over them said "Lost".

**The cause.** An explicit `output` ignores BFD, and the link's state hid that it still answered.

**The fix.** The agent says which links have answered since BFD fell silent. `switch show` calls those proven, and `trace` lets explicit paths cross them.

**What we didn't do.** Ignoring BFD would forecast deliveries over a truly cut link for the 10 s until it counts as silent.

**The test.** `CablingChecksTest.aLinkThatAnswersThoughBfdHearsNothingIsToldApartFromACutOne`, for the agent's part.

**The cost.** None. Until the link's next answer, within 2.4 s, the trace still says "Lost".

**The other direction.** A model testing that fix found that a trace from the end without BFD still said "Lost", since only the other end reports the answer. `trace` now asks both. `TraceOfLinksTest` shows it.
