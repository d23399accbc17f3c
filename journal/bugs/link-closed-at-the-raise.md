# A link that was closed at the raise opened later with no proof (3-T106)

**Found by** the fresh seeds 88406767 and 88408803 at `7d8bc84c`, which broke `OPEN_LINK_IS_PROVEN`. It was not shown on real processes.

**How it showed.** An agent heard in one survey of the raise from level 5 and that a neighbour was distrusted. When that was trusted again, it opened their link before it had answered.

**The cause.** Links that are open at the raise go on without proof. The agent took those that had been open until that survey.

**The fix.** Only those count that the survey leaves open.

**The test.** `UnprovenLinksTest.aLinkThatWasOnlyExpectedAtTheRaiseMustAnswer`. With only this fix, both seeds pass on that build.

**The cost.** Such a link opens a round trip later.
