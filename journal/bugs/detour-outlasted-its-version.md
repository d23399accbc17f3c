# A frame on a detour could outlast its version (3-T68)

**Found by** a model reading [the design of the sweeps](../decisions/sweeping-the-underlay.md). It was shown in a core, and not on real processes.

**How it showed.** A spine's link failed and came back at once, while a link of its detour held frames for 5 s. The next old version was collected within 3 s, which would have dropped them.

**The cause.** A sweep follows only the shortest routes, unless the plan has lately changed. But switches take detours by themselves, and plans are up to 1.6 s apart, so a short failure is in none.

**The fix.** No sweep runs from the report of a failure until the next look at the links. If that link is back by then, the next sweep covers every link, as after a handover.

That sweep at first drained each link of a detour only once, and could miss a frame that was held up twice. It now takes the detours' rounds backwards too, beside those of the shortest routes.

**The cost.** After such a failure, K37 applies for 12 s. A whole sweep has as many hops as the longest detour.

**What is left.** A failure that neither end's agent reports stays unknown. Taking every link whose two agents were away for failed would bring K37 on at each upgrade of a batch of agents, and was not tried.
`QuietLinkTest.soMayOneWhoseTwoAgentsWereAwayTogether` is expected to fail.

**The tests** are `QuietLinkTest.oneThatIsBackBeforeAnyPlanHasLeftFramesOnADetour` and `SweepPlanTest.afterAWholeSweepSoDoesOneThatWasAnywhereOnADetour`.
