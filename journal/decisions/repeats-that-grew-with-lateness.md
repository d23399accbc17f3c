# Three kinds of repeat still grew when the cluster was late
<!-- topic: Overload and recovery -->

`lab generate ramp --scale 0.02 --seed 7602 --seconds 8 --rate 3000` ran on eight cores that other work shared, so only its counts mean much. It did 540 commits a second when offered 1,000, and 489 when offered 1,500.
Nothing was refused and no shard moved. But the client made 6,432 hedges, though no controller had failed. In [a run with one busy tenant](windows-share-waves.md), one controller sent calls to their owner again 7,578 times for 2,200 that it answered.

| what grew | why | now |
|---|---|---|
| Hedges | A call was late after 200 ms. Under overload all are, so the whole budget of a tenth was spent, on calls that only join the first at the same owner | A call is not late while its controller goes on finishing calls that waited a third as long or more |
| Calls sent to their owner again | Every open call went again every 2 s, in case it was lost | After the first repeat to an owner, a call waits 5 ms for each open call. So those come to 200 a second at most |
| The client's own thread | It looked at every open call every 10 ms | It looks at 1,000 for each 10 ms, and at all at once when a controller comes or goes |

With up to 200 open calls nothing has changed. With thousands, a call that is lost twice waits longer, at worst until its 503.

**Not built.** Numbering the messages between controllers would show when one is lost, but an owner also drops calls on purpose, so the timer would have to stay. A budget of repeats would have gone to the oldest calls every time.

## A backlog doesn't slow the owner's core

A `ramp` [did a fifth less](timeline-of-a-wide-commit.md#under-load-it-was-not-better) at 3,000 a second than at 2,000. We suspected the look that the owner takes at every waiting tenant each 5 ms, and put the timers in a sorted set (`4eb6ecb5`).
`scripts/microbenchmark BacklogBenchmark 300 300 5000` ran once with each, side by side on crowded cores. In commits for each second of the owner's thread:

| calls waiting | scanned | sorted |
|---|---|---|
| 300, in the first 13 s | 2,715 | 2,648 |
| 300, in the next 13 s | 2,243 | 2,294 |
| 5,000 | 2,360 | 2,255 |

So that was removed again. An earlier run of the scan alone gave 2,303, 2,630 and 2,403. The core keeps 90% or more under a backlog.
A version is collected 12 s after its commit, so a `ramp` with steps of 6 s overstates the capacity: its early steps leave that work to later ones. How much of the fifth that explains was not measured.
