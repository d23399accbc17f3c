# A frame on a detour could outlast its version (3-T68)
<!-- topic: Bugs -->

**Found by** a model reading [the design of the sweeps](sweeping-the-underlay.md). It was shown in a core, and not on real processes.

**How it showed.** A spine's link failed and came back at once, while a link of its detour held frames for 5 s. The next old version was collected within 3 s, which would have dropped them.

**The cause.** A sweep follows only the shortest routes, unless the plan has lately changed. But switches take detours by themselves, and plans are up to 1.6 s apart, so a short failure is in none.

**The fix.** No sweep runs from the report of a failure until the next look at the links. If that link is back by then, the next sweep covers every link, as after a handover.

**The cost.** After such a failure, K37 applies for 12 s.

**What is left.** A failure that neither end's agent reports stays unknown. And the whole sweep drains each link of a detour once, so it may miss a frame that is held up twice there.

**The test** is `QuietLinkTest.oneThatIsBackBeforeAnyPlanHasLeftFramesOnADetour`.
