# A dead agent and a handover erased every route over a working spine (3-F2, 3-J2, 3-F11)

**Found by** two models, one testing the fabric and one checking a record against the promises.

**How it showed.** One of two spines lost its agent, and the owner of shard 0 was restarted. All three layers then led over the other spine, even if that had been drained and called safe. When it failed, nothing
arrived until the agent was back. A leaf that rebooted beside such a spine got no routes at all.

**The cause.** No route could lead through a switch that had taken no change for 3 s, and a new owner asks every switch.

**The fix.** Such a switch takes part in the search with the ports that it has, and gets its route only once all of them lead to switches that have theirs. So the proof against loops still holds. For shortest paths, going through it ranks between a good link and one that drains.
We first ranked it so for detours too, and in three tiers both then needed the same link.

An owner that doesn't know those ports asks the neighbours which keys they send there (`InferredRoutes`). Routes have no gaps and no loops, so the switch has a route for such a key, and not to any neighbour that sends it.

**What we didn't do.** All of these can loop, and a carried frame has no hop limit.

| | fails, by reasoning, when |
|---|---|
| Make the silent switch the worst grade | It holds a detour that points back |
| Allow it only as the last hop | In one of the two detour layers a spine avoids its own last hop |
| Assume that it holds the new owner's first plan | It missed a drain or a new target under the last owner |

**What is left.** A neighbour that is silent or blank tells nothing, so routes that might lead to it are not used. There is one exception, which is a guess: if the only other choice is a link to the target itself, the switch is taken to use that.
It is wrong only if that link was down or draining when the agent died, and no longer is. And once routes have gone around the switch, a further owner learns only of its detours and its last hops.

**The tests.** `SilentSpineTest`, which failed without the fix, and two in `RoutePlanTest` that silence each switch in turn and follow every choice of a hash.

**The cost.** A new field in echoes, which older agents ignore, so beside them nothing is gained. Routes go around an unknown silent switch 0.1 s later, or 1 s if a neighbour hangs too.

**A silent spine that restarts blank** [keeps its BFD down](blank-spine-draws-traffic.md) from level 8. Below that it stays in the routes until its links are called silent, for up to 10 s. Its neighbours' agents avoid it meanwhile, unless all their links seem down. On Open vSwitch, with the other spine drained and a load of over 100,
three runs of three lost packets in that time, and one run of `9af0c8e3` lost none. In the two that we watched, BFD flapped on every link throughout. It was not tried on a quiet machine. We didn't forget such a switch's routes
whenever all its links have been down, since one stall would then bring this bug back until the agent returns.
