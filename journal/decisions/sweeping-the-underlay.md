# The owner of the routes drains them for all waiting versions, and only between their switches
<!-- topic: The protocol -->

## The problem

A version with `towards` names no links, so [its evidence](collection-on-demand.md) was every link of the fabric, once for each switch. Beyond about 40 switches that was given up, and the version stayed for 12 s.
A tenant has 32 rows, so one that committed three times a second stalled, and a commit that needed the room was refused at its 10 s. Network files use `towards` by default.

## The options

Frames for one drain at full size, with 2,388 switches and 40,131 links. `RouteBenchmark` counted the last two rows, and the others were worked out.

| option | frames | a dead leaf somewhere else |
|---|---|---|
| Every link, once for each switch, up to the hop limit | 10,000,000 | stops all collection |
| A watermark of the whole fabric: every link, five times. This was the plan | 200,000 on each controller | stops all collection |
| Agents follow their own routes, hop by hop | as the last row, for each tenant | no effect, but a dead agent on the way needs a second mechanism |
| The whole fabric, each link only in the rounds that can use it | 186,576 | stops all collection |
| **The same, but only between the switches of the versions that wait** | 3,360 for 4 leaves, 25,200 for 50, 43,701 for 200 | no effect |

We had expected the cost to decide. The last column did: in so large a fabric something is always dead, and a watermark of all of it would never rise.
We had also guessed that leaving out rounds would halve the whole fabric's frames. It saves 7%, since there every switch is a source.

## What was built

- To a tenant's `PacketDrain` the underlay is one more watermark. Its owner sends one message, with a bit for each source and target, and gets one answer. That is all that a commit adds, and only if something waits.
- Only the owner of shard 0 knows the routes, and whether they are all in place. `UnderlaySweeps` there joins all requests that are waiting, and a worker finds their links (`SweepPlan`).
- A route leads only to switches of an earlier round of the plan. So the rounds, taken backwards, are the order in which to drain, and the plan bounds the path.
- A switch gets one order for all its links of a round: 1,977 orders for those 43,701 frames. Only an order that is late is taken apart into links, which the old code then asks from either end.
- The next sweep begins 1 ms later for each 100 frames, and after 400 ms at most. So more commits make no more sweeps.
- If a sweep waits for a switch that no route passes through, the requests that don't name it get a sweep of their own.

**After a change of routes, frames may be where no route leads any more.** Keeping the last 12 s of plans would tell where, but a new owner has none. So the first sweep after a change covers every link, and those that have lately gone quiet. That is needed once, and not at all after 12 s.

## What is left

- While routes change there is no evidence. For 12 s afterwards, a paused switch or a quiet link anywhere holds up the versions [whose routes may have changed](../bugs/quiet-link-held-all-versions.md). A link that has lost its carrier doesn't.
- A paused spine holds up all requests that share a sweep with one that crosses it.
- A tenant with a leaf to which no route is found waits 12 s, until that leaf is evicted.
- At 24,000 switches a sweep for 200 leaves has 804,000 frames, and the whole one 5.4 million, which takes 6.6 s to plan. So there the first sweep after a change gains nothing.

## Tests

`SweepPlanTest` holds a frame up in every link of every way. The simulation's `CarriedVersions` stalls a switch on the way, also while routes move off it, and another tenant's source.

**A check was replaced.** `CollectionWatch` demanded that every switch of the fabric had run before such a version went, which forbids what the last column asks for. It now demands that of every switch that the switches' own tables
led to when the version was last stamped. A second model, which wrote none of this, read the change and agreed.
