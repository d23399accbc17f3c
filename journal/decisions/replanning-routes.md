# A change of links repeats a search only where it finds something else
<!-- topic: Agents and switches -->

**The problem.** Every change planned [all routes](underlay.md#size) again, which took half a minute of one thread at 24,000 switches.

| option | verdict |
|---|---|
| Share the searches among the workers | At most twice as fast, for the same CPU. Not built |
| Repeat only the searches that used the link | A leaf's link is in all of them. Not built |
| **Replay each search at the changed switches alone** | Chosen |

A route's round says in which step of its search it was found. So the old plan tells what every other switch found in each step, and nothing more is kept than each step's grade and count.
If the changed switches find their routes in the same steps as before, or only other changed switches depend on them, all the rest stands. Otherwise those 64 targets are searched for afresh.
`RoutePlanTest` compares the result with a fresh plan after each of 400 random changes.

`RouteBenchmark`, in ms of CPU, on a machine with a load of 100:

| | 2,388 switches | 24,060 switches |
|---|---|---|
| Afresh | 516 | 37,490 to 50,956 |
| A leaf's link fails | 231 | 3,842 to 4,965 |
| A spine drains | 191 | 3,886 |
| A spine dies; returns | 201; 182 | 3,969; 3,993 |

We had expected 2 s. Searching is now a seventh of the time. The rest is copying, comparing and hashing the switches' routes, and in a Clos most of them do change: when a leaf loses a link, every other leaf must leave out that plane for it.
A new owner of shard 0, and an edit that adds a switch, still plan afresh.

## One search for a pod replaces the replay

The replay was last in `a9b126d8`. It did nothing for a new owner of shard 0 or a new switch, which waited half a minute or more for any route.

| option | verdict |
|---|---|
| Labels of two levels, and a plan for each hall | Not built. It changes the flow entries, and needs every fabric to name its halls |
| **Search once for targets that are cabled alike** | Chosen. No route changes, so an upgrade rewrites none |

To swap two leaves of a pod changes nothing in the graph, so the routes to one are those to the other with the two swapped. A `TargetGroup` is a run of such targets, and takes one of a search's 64 bits.
A leaf with a fault, or next to a silent switch, is a group of its own. The replay needed the same bits in both plans, so it went, and every change plans afresh.

`RouteBenchmark 390 31 21 180`, in ms of one thread's CPU, one run of each on a crowded machine:

| 24,060 switches | with the replay | by pods |
|---|---|---|
| Afresh | 58,908 | 7,860 |
| A leaf's link fails; a core's | 4,955; 4,018 | 6,953; 5,816 |
| A spine drains; dies | 5,907; 5,886 | 4,729; 6,169 |

Among 2,406 switches a fresh plan fell from 548 ms to 263, and a change takes about 200 ms as before. So a first plan is seven times as fast, and a single change up to half slower.

Our first version took 13 s and not the 4 s that we had expected, since each core gathered hundreds of ports for every pod and kept 64. What remains is spread evenly over searching, gathering and hashing.
**A large fabric without such twins, as a torus is, has become slower:** each change now costs what a fresh plan did.

`RoutePlanTest` compares the routes with those of a search for each target, after each of 700 random changes. Once, 90 plans with random faults were also compared with those of the code before, and had the same digests.
