# At level 5 an agent of the release before ousted the serving one (T1)

**Found by** a tester.

**How it showed.** An agent of `9aeba45` was started beside the serving one after `raise-level`. The serving one exited as replaced, and 30 ms later the controllers turned the old one away.
Commits that needed the switch were refused from then on. No packet was lost.

**Cause.** An agent takes a switch by itself if its data folder names the switch's cluster, and only its hello named its level.

**Fix.** From level 5 an agent stores its cluster as `cluster 0 to ID`. The release before reads that as no cluster, so it claims the switch and only reads it until it is admitted. Claims now name a level too,
and at level 5 one that names none is turned away. The serving agent notices nothing.

Taking the switch back afterwards was not built. The older agent would have been master meanwhile, and the serving one would have needed to know that the level had not gone back with a restore.

**Tests.** `SuccessorTest.itShutsOutTheReleaseBefore...`, `IdentityTest.anAgentOfTheReleaseBeforeIsNotAdmitted...` and `FenceFileTest`. In the tester's script, with a real `9aeba45`, the first agent serves on.

**Cost.** One line and one sync for each switch, once, and a field in each claim, which the release before ignores. After a restore of a backup of level 4, an agent of the release before needs a controller for its first start.
An agent that has not heard of level 5 yet, because no controller has reached it since, can still be replaced by an older one. It serves no commits either.

**A second reader** started agents of `9aeba45` beside three serving ones at level 5, on Open vSwitch under traffic, and one with all controllers dead. None ousted anybody, and each controller raised an alarm.
Agents of this release still took over, with the older ones waiting and with no controller, and added no second `cluster 0 to` line.
