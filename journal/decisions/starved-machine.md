# What happens when the machine is starved
<!-- topic: Overload and recovery -->

`Liveness` and `Lag`, which this entry describes, have since given way to [one judge of health](judge-of-health.md).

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

Reading the code showed two ways for that to happen, and `LagTest` reproduces both. Heartbeats and the ledger's reads wait in the same queue as work. So
**a leader that lagged took the others for silent**, and gave itself their shards. And **an owner that lagged thought itself cut off** from the ledger, said so,
and passed its whole load to the next.

| option | |
|---|---|
| A queue of their own for heartbeats | Not built. They share a stream with calls, whose flow control would hold them up anyway, and a read must keep its place among the records |
| **Allow for one's own lag** | Built: `Lag`. The deciding thread reports how long its events have waited, and that is added to every silence and to a read's age, up to 5 s, and for 30 s at a stretch |

After an outage the leader also waits half a second for the others before it takes their shards, and it now logs why it moves any.

We tried to repeat the failure: `chaos` at 0.1, seed 8102, with each lab confined to six cores. The old build (`7d940a1`) and the new one (`bb067d3`) ran side by side,
and **both passed**, with 62 and 56 epochs and a median of 624 and 493 ms. So the faults in the code are shown and mended, but not that they caused those failures.

## Beside a soak

`chaos` then ran beside a full-size soak, and five of eight runs failed: four because faults began late, and one with 106 commits timed out after a cold start. There were three causes.

- A restarted controller [rehearsed while it was still catching up](warm-up.md).
- A fresh controller [let in more than it could do](admitting-by-delay.md#commits-that-are-let-in-too-late). With both mended (`b461091`), the two seeds that we ran again passed beside the same soak.
- **The lab itself used two cores.** To isolate a controller, its relay looks up who made each connection in `/proc/net/tcp6`. That took 40 ms with the soak's 19,000 sockets, and dead controllers are
  dialled dozens of times a second. Since `faf9bdc` it looks only if the target answers or a wire is cut. The six labs above will have done the same to each other. We first blamed the lab's polling of `/metrics`.

## A cold start at full size

The soak itself (`df5adea`) timed out 292 commits after all its controllers were restarted. One of them owned every shard for 9 s, while 2,400 agents shook hands with all three.

Our first guess was the cost of waiting: each agent that arrived had every waiting commit judged again, hundreds of them, between two batches of 2 ms of events. That is real, and since `5ee9665` it
is done less often the more there are, and events get half of the thread's time. **It was not enough.** On a machine at a load average of 140, 578 of 1,200 commits timed out, many as `SWITCH_UNREACHABLE`.

The controller was taking commits, and so starting their ten seconds, when the agents needed more than ten seconds to come back. Since `d3c850e` it answers 503 until they have (`Gathering`). Lengthening
those commits' deadlines instead would have broken what `timeoutMs` promises. The same run then refused nothing, on a quiet machine and again beside 64 busy loops. That starved it less than the failed run: the controllers voted after 26 s, and not 39. `ArrivalTest` holds the behaviour.

## What remains

A restart on an empty disk costs about 13 s of CPU at 0.02, half of it compiling. With a core or two for each lab, `chaos`'s next fault is due before the last
controller is back, and the lab [fails the run](../runs/lab-runs.md#pressure-and-chaos) for that.
