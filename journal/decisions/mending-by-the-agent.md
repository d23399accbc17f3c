# The agent mends drift by itself
<!-- topic: Agents and switches -->

**The problem.** A corrupted slice may misbehave until the agent's next re-read is due. The agent only reported what it found,
and a controller sent the slice again, so a switch that was cut off stayed wrong. The lab hid that, by excusing it for as long as the cut lasted.

| option | |
|---|---|
| Keep the longer excuse | It excused what the promise doesn't |
| Keep the slices on the agent's disk | Would cover a restart too, at a write for every commit. Not built |
| **Put back what the agent remembers** | Chosen. It holds every slice in memory already, and a slice that it has confirmed is as safe to restore as to leave |

If the switch refuses the mending, the agent takes the switch's word and tells the controllers, as before. Mending is outside
`--repair-rate`: it costs the controllers nothing, and goes a thirty-third of one switch at a time, behind that switch's commits.

**What remains.** A new agent learns from the tables, damage and all, so it needs a controller. Only then does a cut still prolong the excuse.

Since then the agent [learns of drift at once](foreign-writes.md), and mends it ahead of commits.
