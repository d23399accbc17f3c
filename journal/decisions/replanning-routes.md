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
