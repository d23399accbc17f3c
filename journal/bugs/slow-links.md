# A version was collected while a link, or one short pause after another, held its packets (K10)

**Found by** the review of `9aeba45`, and by reading [the first fix](silence-taken-for-good-news.md).

**How it showed.** With every process running, a link held a packet for 2 s, its tenant committed, and the packet was dropped, 3 times of 3. In a core, a version also went
if a switch paused just after it had answered, while an edge before it on the path was pausing too briefly to be late.

**The cause.** Nothing asked the links. And each asking shows only that a packet has got one hop further, but there were two, of which the first left out the edges.

**The fix.** The controller has an agent send a [question](proving-links.md) over each link that the version uses. It goes behind the packets, and its answer comes back behind those of the other direction.
So when it is back, both switches have handled all that was in the link, and one end's agent is enough. The frame carries whom to tell, under a seal, so it may take any time and the agent keeps nothing.

`GracePeriod` does that four times in turn, within the same half second, before it asks all switches as before. Where a link can't be asked, as at format level 4, its two switches answer an echo each time instead.
A link that is late brings another round, as a switch does. Commits that need the room or row get it as they do from a silent switch.

A cut link never answers. It is waited for until its agents call it silent, so one that was cut long ago delays nothing. An agent used to call a link silent whose answers merely came after the next question. It no longer does.

**Turned down,** by reasoning. The questions that agents ask anyway come every 2.4 s, so four in turn would take 10 s. A longer period for all only moves the bound.

**The tests.** `HeldUpPacketTest`, three of `LinkProofsTest`, `StalledSwitchTest.aShortPauseOfAnEdgeAndThenALongOneFurtherOnLoseNoPacket`, and `KnownCablingBugsIT` with real frames. Seven of the first one's nine cases fail without the fix, and so does the short pause.
The simulation carries the frames through its faults, but none of its links is slow. The review's script lost 0 of 3 in the slow link, and none in its other four cases.

**The cost.**

- For each version, four frames and reports for each link, shared among tenants, and at most 40 a second for a link from one controller. They replace the echo that went to the switches between the edges. At level 4, a switch gets five echoes and not one or two, unless other orders do as well.
- Collection takes five round trips to the farthest switch where it took two, so it outlasts the half second once one takes over about 30 ms. See [the runs](../runs/lab-runs.md#while-links-were-first-drained). It was not measured at full size.
- On ten Open vSwitches, [commits took longer too](../runs/lab-runs.md#what-draining-links-costs): 165 ms against 119 at the median, and over twice as long where the cores were full.
- Just after a link is cut, its tenants are `COLLECTED` up to 12 s later, also those that move off it. Meanwhile a commit that needs their old versions' room waits for up to half of its `timeoutMs`.

## What is left

- **A path of over four links**, on which a packet is held up five times in a row, the first four too briefly to show. Each further hop takes one more asking of every link at every commit, and a packet's time to live allows 255. That has [since been mended](long-paths.md) for all but large tenants.
- **A link that passes nothing for 10 s** can't be told from a cut one. Nor is a mended one waited for until its next question, up to 2.4 s later.
- **A link that lets the frame overtake packets**, as queues by DSCP may, or that joins two built-in switches of the release before, has only the plain period.
- A restore's own collection asks no link.

**A second reader** held a packet in a link for up to 8 s on real processes, while either agent, both, or the owner was killed, and lost none of seven. A wrong cable that was then pulled out cost each version a whole minute,
since a closed link is never called silent. A closed link is now not asked, and `HeldUpPacketTest.aWrongCableThatWasPulledOutIsNotWaitedFor` fails without that. Just after a cut, a busy tenant's commits are also [spaced, as for a silent switch](../runs/lab-runs.md#a-second-reading-of-drains-holds-and-alarms).

**A third reader** [compared builds with and without it](../runs/lab-runs.md#what-draining-links-costs) on eight cores, and saw no probe dropped on either kind of switch. A cut link, a paused spine and a link with no cable
delayed collection, but the fix caused no refusal there. `pressure` passed, and so did an upgrade of the controllers beside agents of `9aeba45`. One small `chaos` refused commits wrongly while processes were slow to start. A lighter one passed, but collected several times later than without the fix, which has [since been traced in part](../runs/lab-runs.md#three-leads-traced).
