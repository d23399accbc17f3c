# Routes and paths beside an isolation lost packets in three ways
<!-- topic: Bugs -->

**Found by** [the load audit](../runs/load-audit-of-0.9.0.md), in seeds 81002, 81005, 81009 and 91002. Their records had been kept.
To draw each pair of leaves as a row of delivered and lost packets, with the excused ones too, showed the first two causes within minutes. The judge's list of findings had not, since it leaves out what another fault excuses.

## A spine left while a mute leaf sent through it

`switch isolate` first moves the routes, and then closes the links. A leaf without an agent takes no routes, so the plan went around the spine "wherever it could", and counted as done.
The other leaves then closed their links, and BFD stayed up. So the mute leaf lost all that it sent through that spine until its agent was back. One dead agent and a planned reboot are enough.
In seed 81009, leaf-3 lost packets for 1.2 s, until its new agent had its routes. Leaf-4 lost more, which the judge excused for an eviction.

**The fix.** The switch stays `LEAVING` while a neighbour that takes no routes may have a shortest path through it to an edge. The 5 s after which routes are given up count from that neighbour's return.
The command had to wait for that neighbour anyway, to close its link. Commits that need the leaving switch now wait too, where those that could not reach it from the mute one went on.

| option (reasoned) | why not |
|---|---|
| Let BFD fall on a closed link | The mute leaf would still lose packets until it noticed, and the entries of levels 9 to 11 are frozen |
| Wait for every mute neighbour | A mute spine would keep each of its leaves from being isolated, though it sends nothing through them |
| Refuse the command | An agent that is only restarting would fail a rolling reboot |
| Use the routes that a new controller infers for a silent switch | They come from what its neighbours send to it, so they show none of a leaf's own |

**Two wrong first tries,** which the new tests caught. In a small fabric every switch is a target, so a spine has routes through leaves to the other spine: only routes to edges may count.
And just after the neighbour's return the old plan still looked settled, although it had been made around that neighbour.

## A returned leaf waited for the next plan

While a leaf is isolated, the other switches keep their routes to it. A spine that is refilled meanwhile gets none. So from the leaf's return until the next plan, that spine drops what the others send to it.
Plans are up to 1.6 s apart after a series of changes, and a reboot is such a series. The packets were lost for 1.4 and 1.8 s.

**The fix.** A plan is urgent, and waits for 0.1 s at most, if the last one has no routes to a target that has a link again. A refilled switch's plan was already.
The leaf's hosts are thus reached a few tenths of a second after its return is shown. To write the routes before the links open would close that gap, but no route may lead over a closed link today.

## A waiting file kept its paths across a switch that was isolated meanwhile

Seed 91002 lost one reply of 5,561. The links that are down are noted when a file's call reaches its owner, and explicit paths go around those. This call then waited 5 s for a mute spine.
Its paths led through leaf-3, around two links that it seems to have found down, and leaf-3 was isolated during the wait. The commit went on without that leaf, and its packets were sent into it until the tenant's next version, 0.4 s later.
The plain case needs less: a file waits for a mute spine, the operator isolates that spine as the manual advises, and the file is committed across it.

**The fix.** A draft that has rules on a switch which was isolated after its call came is compiled again, around that switch. An automatic rollback is not, since its room was reserved.
A link that only goes down during the wait is still not gone around, and a tenant that crosses it needs `recompile`, as it would if the link had failed just after the commit.

**Wrong guesses.** The reply was sent in the very millisecond of a bundle, so Open vSwitch's cache and its tracker were suspected first. 59,772 such packets through 317 commits of the same three files lost none.
The dump of spine-1, which sent that prefix to port 3, had the answer all along.

## The tests

All three are in `RoutesBesideIsolationTest`, and each failed before its fix. The audit has the faults `planned-beside-mute` and `returns-beside-blank` for the first two.
