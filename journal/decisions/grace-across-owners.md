# A new owner counts the grace period from the flip
<!-- topic: The protocol -->

**The problem.** On a release day, old rules went after a p99 of 24 s where 15 s is wanted, because a new owner began the 12 s again. On demand the p99 was 1.3 s where 1 s is wanted.

## Unasked

| option | verdict |
|---|---|
| A watermark on the link questions and signs of life | [Modelled earlier](collection-on-demand.md) at 12 to 21 s, so it wouldn't help |
| The time of the flip in the ledger | It needs a format level, and a wrong clock would end a period early |
| A new owner drains all that it inherits | Frames and footprints just when the cluster is busiest |
| **Each replica notes on its own stopwatch when it applies the flip's record** | Chosen |

Every replica applies the record which says that all edges have left a version, and that is after they have. So `FlipTimes` needs no message, record or clock, and works at every format level.
It keeps 15 s of notes. A version with no note was left before the last one that was dropped, or before the ledger was loaded. An inherited period gets `--grace-ms` of slack.
In `CollectionOnDemandTest`, a version whose owner is killed after 9 s goes before 13.5 s, where it needed over 21.

A controller that has just started can count only from its start. So a version that was left just before then stays for 12.5 s plus the time of the restart.

## On demand

Reading the code gave three causes. The slow commits were not traced, and the three were not measured apart.

- A caller's drain waited for any earlier drain of the tenant, which doubles the time. It now runs beside that one, and shares its questions.
- A round that took 250 ms counted as late, which adds a whole grace period, even if only the cap on questions had delayed it. Such a wait no longer counts.
- A tenant on 2,000 links needed four beats for each round. Questions that were not asked in quiet times can now be made up, at twice the rate and for 10,000 at most. The lasting rate is as before.

[With 2,400 switches and 30 commits a second](one-thread-for-an-agent.md#the-whole-fabric-and-frames-in-place-of-grpc), the slowest of 12 commits that waited for collection took 732 and 784 ms before, and 542 and 526 ms after.
Unasked, the p99 was 13.6 to 13.7 s in all four runs. They had no faults, so they say nothing of a release day.
