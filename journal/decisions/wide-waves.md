# Wide waves take turns
<!-- topic: Speed -->

[One fair queue](fair-queue.md) has since replaced what is described here.

## The problem

In the first `burst` that ran to its end at full size (`7d940a1`, seed 9101), the leader was killed at 500 commits a second and the
slowest commit took **18 s**. Nothing was stuck. Six commits in a hundred belong to 500-switch tenants, and by our count they make most of the
writes. With one controller gone they filled the two deciding threads that were left, and every commit took over half a second. The
[throttle](admitting-by-delay.md) counts all waves alike, so it shrank its room and told small commits to come back up to 10 s later.

## Options

| | |
|---|---|
| Weigh waves by their width in the throttle | Not built. A wide commit would be turned away and sent again, at 400 kB each time |
| Hold back collection and idle flips, to ride with other messages to the switch | Not built. A stream carries about four writes a second, so we estimate that 200 ms of waiting would save a third of the messages and 5% of the CPU |
| At most two wide waves at a time for each owner | Not built. A wave that waits for one slow switch would hold up every other wide tenant |
| **A wide wave begins only while under 600 orders are unanswered** | Built: `Window`. A stuck wave counts for one order, and commits that wait share their tenant's next wave |

No commit waits for its turn longer than 2 s, or a fifth of its time-out.

## Measured

`bb067d3` has no window and `d8b1ca6` has. They ran alternately on a quiet 32-core AMD EPYC machine, with seeds 931 to 933:

```sh
./hitless lab generate burst --scale 0.25 --seconds 20 --seed 931 --out w
./hitless lab run --workload w --warm-up-s 5 --report r.json
```

| ms, for each seed | all, p50 | all, p99 | `small` in the first round, p50 | `wide`, p50 | slowest in the round with the kill |
|---|---|---|---|---|---|
| no window | 533, 325, 214 | 3,424; 2,011; 1,696 | 558, 389, 297 | 777, 679, 482 | 7,746; 2,173; 1,620 |
| window | 224, 239, 221 | 1,731; 1,369; 1,696 | 220, 276, 297 | 325, 460, 447 | 2,241; 2,087; 2,258 |

Every run kept every promise. The very first waited 92 s for its host's CPUs. **The window helps when things go badly, and not otherwise**:
in the third pair it made no difference, and the slowest commit was worse. We kept it for the first two pairs.

At full size on the Xeon machine the 18 s became 0.9 and 1.7 s, in two runs. Those also had [large pages](collectors-and-pages.md) and cheaper
validation, and the first run had a profiler attached, so that says little about the window alone.

## A wrong guess

We expected small commits to become as fast as on an idle cluster, and wide ones slower. Neither happened. Probably that is because the
window doesn't bound the ledger's records: every replica applies all three records of every wide wave on its deciding thread, which was 48% of
that thread's time, and a small commit passes through such a thread about eight times.
