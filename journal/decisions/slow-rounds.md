# A controller whose rounds are slow gives up its shards
<!-- topic: The ledger -->

## The problem

In [a release day at 24,000 switches](../runs/24000-switches.md), the host of `c1` took half of its cores away for 16 s. Its deciding thread kept up, so no symptom was found, and it had 683 of the day's slowest 800 commits.

| seconds | the median time of preparing a small commit at `c1`, in ms | at `c2` and `c3` | commits over 500 ms at `c1`; at the others |
|---|---|---|---|
| 192 to 194 | 58 | 22 and 20 | 30; 0 |
| 194 to 196 | 246 | 16 and 15 | 139; 0 |
| 196 to 198 | 1,705 | 21 and 16 | 136; 0 |
| 198 to 206 | 213 to 580 | 15 to 28 | 475; 7 |
| 206 to 210 | 102 to 150 | 22 to 26 | 206; 1 |

## What to compare

| option | |
|---|---|
| The time of each write | One wide commit is 500 samples, and a busy tenant on a slow switch would chase its shard from controller to controller |
| The whole commit | A slow leader makes everybody's appends slow, and would hide among them |
| Probes to the switches in turn | They would also measure a controller that has no shards. But an idle one is quick on a starved host, and an idle cluster would send orders |
| **The median tenant's quickest round in half a second** | Chosen. It costs one entry in a map for each round. Under eight tenants there is no figure and no verdict |

The limits come from the table: over 100 ms and four times what a majority have had lately, for 2 s. That would have found `c1` at about 197 s.
They pass over the 2 s in which a controller that had just returned took 112 ms against 14 and 28. They also pass over 4 s in which `c3` took 71 to 88 ms and delayed 150 commits, which is about what a handover delays at that size.

## Not at the others' cost

- **They must have room.** The first rule was that each one's deciding thread, times three halves, is under 90% busy. The run's records showed that this would have refused the very case, since the others ran at 41 to 76% when it began.
  About half of that is applying records, which doesn't grow with the shards. The rule now adds a share of the other half, and allows 76% with three controllers.
- **They must be a majority.** With one of three down, the other two share the work however slow one is.
- **The probation ends when they need help.** Otherwise a death during it would give one controller all 60 shards, since shards go only to the fittest.

A controller with no shards makes no rounds, so it is tried again after 20 s, and then ever more rarely, down to once in 320 s.
`SlowRoundsTest` has three real cores, of which one gets to every event 200 ms late. The simulation's trials seldom have eight busy tenants at each controller, so they say little about this.

## In a real day

In [the next day at 24,000 switches](../runs/24000-switches-on-0.9.0.md#what-the-comparison-of-rounds-did) it relieved a starved controller three times, and no other. But the two tries of that controller had 266 of the slowest 680 commits, since a try gives it its whole share.
