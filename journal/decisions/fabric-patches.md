# An edit of the fabric costs what it changes
<!-- topic: Agents and switches -->

## The problem

The ledger has long stored an edit as a patch. Yet after 24,000 switches had been entered, other tenants' commits had no outcome for a minute, and one drain took 16 s.

## Where the time went

| cause | now |
|---|---|
| Every commit copied the set of unready switches, and looked at each one's links. New switches are unready until their agents come. This was the minute | The copy is made once after a change. A commit looks only at the switches that it edits, and their neighbours |
| The API wrote the whole fabric as a description, edited that, and read it three times | `FabricEdit` describes only the switches that the request names, with their links. The limit on the size is checked by differences |
| `Fabric.Builder` copied and sorted all switches, and `FabricChange` went through all of them eight times | The builder keeps only what differs. `Fabric.differingFrom` gives the touched switches, and every check looks at those |
| The first commit after an edit walked all links by name, to find the fabric's pieces. The compiler made a string for each | `Adjacency` has the links as arrays of numbers, which an edit shares. The compiler names a switch's links when it first needs them |
| Each end of a link in a patch had its own copy of a switch's name, in a tree | Names are shared, and links are in sorted arrays |

We guessed that the first four were all. A drain then still took each deciding thread 350 ms, and a profile showed `takenFrom`, which looked at every link of every distrusted switch.

## Options

| | |
|---|---|
| A persistent tree of switches | Not built. Copying an array of 24,000 references is cheaper than a commit, and a lookup stays one hash |
| Keep the pieces up to date link by link | Not built. A removal needs a search anyway, and a walk over the arrays is exact and has no state |
| Apply a hall's patch in slices, between other records | Not built. It would take the last third of a second out of a hall |

So an edit still does a little for every switch, at the speed of an array.

## Measured

Three controllers on four shared cores. Halls of 2,406 switches and 40,131 links were entered one by one, with no agents, beside ten commits a second. There was one run of each build.

| ms of the busiest deciding thread's CPU; the slowest other commit | before | after |
|---|---|---|
| Two idle seconds beside nine halls | 1,532; 72 s | 122; 0.05 s |
| The tenth hall is entered | 10,385; 71 s | 469; 0.81 s |
| A spine drains | 10,588; no outcome | 153; 0.12 s |

Each figure includes two idle seconds. The first hall, on controllers that had just started, held a commit up for 1.4 s. So the goal of 0.5 s is met for a drain, and not for a hall.

With an underlay, the same run showed one more cause. Each end of a waiting hall's links was listed as closed, for the routes and for the check of last paths, so removing one leaf held commits up for 6.9 s.
`ClosedLinks` now names such switches and not their ports. The slowest other commit then took 1.2 s beside the tenth hall, 0.2 s beside a drain and 1.5 s beside the removal.
Beside the first hall it took 3.1 s, on controllers that had just started and filled the four cores.

## What is left

**Nine halls in one edit still hold other commits up for 7.9 s,** though none is refused, where 224 of 501 had no outcome before. One record is applied in one piece, and its proposer works the patch out up to three times.
To remove a linked switch from a fabric with an underlay still asks every switch whether it sends there.
