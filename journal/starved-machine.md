# What happens when the machine is starved

## What we saw

Five `release` runs at scale 0.02 (seeds 3101 to 3105, commit `e63b6bf`) shared 32 cores with other work, at a load
average of 300 to 530. Each lab got about two cores for its eight JVMs. **All five failed.** From 144 to 657 of
their 6,000 commits ran out of time and were refused, and in four the median commit took 2 to 3.4 s. No packet was
mixed, no commit lost and no stale write accepted. One of them dropped 6 probes. An earlier run at full size, at a load of
100 to 260, had kept every promise.

## Two causes

**Shards were moved for nothing.** One run went through 95 epochs where its faults need about 15. A controller that misses
400 ms of heartbeats loses its shards, and gets them back a second later, and every move has the new owner write all
open slices again and survey every switch. So slowness made more work.

**The grace period is a clock.** The dropped probes that we looked at had spent 0.85 to 1.4 s on their way, and their version
was collected 0.5 s after the flip. The floor dropped them, as it should, rather than mix them.

## What was changed

A controller that comes back by itself from a silence of up to 3.2 s was slow, not dead. For the next 20 s it is allowed twice
that silence. A real failure of a controller that has just been slow is therefore noticed later, by 2.8 s at most. A longer
pause earns nothing, so it doesn't slow the next failover. We did not repeat the starved runs, so the gain is not measured.

The grace period was left alone: old rules should be gone within a second, and no value under that would have saved these
probes. Where packets can be held that long, raise `--grace-ms`.

## Six labs at once, and a cold start

At `2f39f20`, six `chaos` runs shared 32 cores with `release` runs and an audit, at a load average of 155 to 190. **All six failed**, while the ten
`release` runs beside them passed. A restart took 25 to 60 s, so faults piled up and began too late. Three runs timed out 9 to 543 commits, and one
dropped 446 probes; the ten that we looked at were at switches that had rebooted while the controllers were down, and were refilled up to 10 s after
those were back. Nothing was mixed or lost. The two runs whose logs we read went wrong just after a cold start:

- The first controller to be fit took all 60 shards, with half a minute of waiting commits and no compiled code. Its deciding thread ran 3 s behind the
  log, and the shards weren't spread again for 16 s.
- All 60 shards changed owner four times in 9 s. Each move throws away the queue of slices to refill.

Probably an owner that is only overloaded looks silent or out of touch, and its whole load then overloads the next. **That is not fixed, nor proven:**
the log doesn't say why shards moved. The things to try are to say so; to tell lagging from leaving in the heartbeat; to spread shards before taking
commits after a cold start; and to refill blank switches ahead of the backlog.
