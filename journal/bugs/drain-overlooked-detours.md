# `fabric drain --wait` overlooked the detours in use (3-T27)

**Found by** a model testing the fabric at `6a131e5b`. An earlier one had suspected it.

**How it showed.** Spine-1 was called safe to unplug while all of a leaf's packets crossed it. Either the leaf avoided its link to spine-2, whose agent was down and could not vouch for it after a flap,
or that link had failed while the cluster was held. In the second case unplugging lost every packet.

**The cause.** Agents reported only the ports of their shortest routes, and the check for last paths counted links that were down.

**The fix.** An agent also reports a detour's ports while it avoids all those before them. And nothing is safe to unplug that is the last working path of a sender.

**The tests.** `InstalledRoutesTest.aDetourCountsAsRoutedWhileTheShortestPathIsAvoided` and `DrainViewTest.theLastPathThatWorksIsNeeded`.

**The cost.** Such a drain waits until the other spine's agent or link is back.
