# Denied packets passed between two edges that an answer called isolated (AB4)

**Found by** a tester of 0.9.0, on both kinds of switch.

**How it showed.** Two leaves with a link between them lost their agents. An urgent deny named both in `isolatedSwitches`, and 100 of 100 denied packets still went from one to the other.

**The cause.** The answer used the test by which a commit stops waiting, and that passes over a neighbour which is isolated too. Neither end of that link had closed it.

**The fix.** An edge is named only if no isolated switch with attachments can be reached from it over links that nobody has confirmed as closed (`IsolatedSwitches.reachesNone`). The answer comes as soon as it did.
The packets themselves can't be stopped, since only an agent can change either switch.

**The test** is `LastWayTest.twoMuteEdgesWithALinkBetweenThemAreNotCalledIsolated`, which failed first.
