# A rebooted leaf's routes waited for other switches' agents (3-T79)

**Found by** seed 6660101 of `audit.load`, [run again](../runs/failed-runs-again.md).

**How it showed.** A rebooted leaf had its rules back, and got packets over the underlay. But all that its hosts sent there was dropped for 27 s more, while other agents were cut off, paused or restarted in turn.

**The cause.** Routes are written in rounds, and a leaf's own come in the last ones. Each round waits up to 3 s for a silent switch, and each new plan begins the rounds again. One silent agent anywhere was enough to use up most of a refill's 5 s.

**The fix.** When a round has stood still for 200 ms, a switch that came back blank is sent its routes at once. It still draws no traffic until its last round, so the order that prevents loops is kept for the frames of others.

**What failed.** At first every blank switch was filled so. Seed 46 of the simulation then committed a rule before its route worked, at the underlay's first use. Then the switch had to have had routes to all those targets before, which a new owner of shard 0 can't know, and which one added target made false.
Now it gets those to the targets that it had, and to those that its committed rules send towards, which the ledger knows.

**The cost.** One more order for each such switch and plan. A frame that is sent to it as a last resort may now go on, or go round until its time to live ends, where it was dropped.

**What is left.** The other switches' routes to it, and its opening for transit, still wait for the rounds. That matters if their old routes no longer lead there.
Writing those out of turn could make loops for frames that now arrive. `BlankLeafTest.norDoTheRoutesToItOverALinkThatWasDownBefore` is expected to fail.

**The tests** are `BlankLeafTest`, and the load's fault `blank-leaf`.

## What was left, mended in 0.8.0

Nothing is written out of turn. The turns come sooner instead. When a round has stood still for 200 ms for a switch whose agent has no stream, and some other switch is waiting for routes, all such switches are given up together.
One new plan then goes around them, and it doesn't wait for the gap between plans, which is 1.6 s in a restless fabric. If nobody waits, as after a takeover, an agent that restarts still has its 3 s and changes no route.

We first meant not to wait for leaves at all, since no shortest path leads through one. But detours do.

An agent that keeps its stream and doesn't answer is still given 3 s, during which a blank leaf is filled early as above. The first tests of `BlankLeafTest` now use such an agent.
