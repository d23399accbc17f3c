# Letting a backlog out at once
<!-- topic: Speed -->

## The problem

In full-size `cloud`, about 1,900 commits arrive together just before the leader is killed, and they set the p99. In one run of 0.10.0 they waited 3.1 s for a turn, while the deciding threads ran for 27% of the time.
That day never recovered: at only 200 commits a second, calls then waited 2.5 s in their lines, and the p99 was 19.7 s. Four things bounded the rate, and none of them was the hardware.

1. **The window never widened.** It did so only while no event had waited 10 ms and waves took under 500 ms. On a busy machine the first is hardly ever true. So an owner did about 75 small waves in each 300 to 900 ms.
2. **Few calls were let in.** After each batch, a thread that was behind gave four turns, and one for each eight tasks. But one task may be a log entry with hundreds of records, a batch took 100 ms, and lookups got half of the turns.
3. **The client stood still** for two seconds after the leader's death, and [held up every answer](../bugs/client-stalled-after-a-death.md).
4. **The client hedged the burst.** A ping waited behind 600 calls, so a healthy controller counted as silent. Its calls took all 400 hedges, and none was left for those at the dead leader.

## Which limit matters

One lab of 2,400 switches had a backlog every 20 s, and changed its limits between them. The agents had only the quick compiler, and were being upgraded throughout. Only the tenants that commit were loaded, and there were 20,000 probes a second.
It ran on 32 AMD EPYC cores, which it filled. Each figure is one backlog, with three controllers and no kill. Times are in seconds. The code is at `b70f88a22`.

| limits | half of the backlog | three quarters | 99% | the p90 of the next 4 s |
|---|---|---|---|---|
| Those of 0.10.0 | 3.0; 3.1; 3.1 | 4.2; 4.3; 5.2 | 11.3; 6.3; 11.9 | 8.8; 6.0; 6.5 |
| Eight times the window | 4.9 | 7.0 | 12.2 | 8.9 |
| The same, and wide waves and collections give way for 2.5 s | 3.0 | 4.0 | 10.6 | 8.7 |
| **Sixteen times the window, 256 turns a batch, and batches of up to 100 ms** | 2.6; 2.8 | **3.0; 3.1** | **3.5; 3.8** | 2.9; 3.5 |
| The same, and wide waves and collections give way | 2.8; 3.3 | 3.1; 4.3 | 4.2; 6.0 | 3.6; 4.6 |

So a wider window gains nothing by itself, since the calls then wait in their lines. More turns alone were not tried. With one more backlog the leader was killed, and three quarters took 4.8 s. That showed 789 records being proposed again during the election, all in vain.
The run wrongly refused three commits, which were not traced.

## What was built

| change | cost |
|---|---|
| The window of small waves follows their *usual* time, which is that of the waves that few others went beside. At rest it holds 75 waves for each 5 ms of that, up to 1,200, and no more than would take 4 s in turn | Memory for more open waves, and more for a successor to take over. Waves that share a window all take longer |
| Under strain it widens while waves take under twice the usual. Slower waves narrow it, but only after fifteen usual waves or 3 s, so that a backlog's own slowness doesn't stop it | For that long, a quiet token waits with the flood |
| After each batch the core takes as many commits as it has room to begin, up to 256, and passes the lookups. The other turns also grow with the time since the last | A batch is longer |
| A thread that is behind flushes after 100 ms within one log entry | Fewer writes share a message than could |
| While no record lands, only the four newest are proposed again, each 50 ms | Lost records wait one more append |
| The client moves all its calls from a controller that is down to their tenants' new owners. It sends no hedge from a working owner to another controller, nor to one that has a backlog and finishes nothing | |
| A ping is allowed up to 300 ms more behind a burst of calls, or after slow pongs | On a busy machine the client may leave a paused controller that much later |

**At full size,** with the first five rows and other changes of that hour, `cloud` no longer collapsed, and its backlog had a p50 of 3.0 s and a p99 of 3.5 s, against 6.5 and 24 s. That is one run each, and the second was on a quicker host.
The controllers had answered most of it after 1.5 to 2.3 s, and the rest was the client's stall.
One run of `c40af60bf`, which still had that stall and those hedges, gave the backlog a p50 of 2.1 s and a p90 of 2.7 s, and the whole day a p99 of 2.25 s.

## Fair waiting

At 1,500 commits a second, the median was 0.5 s and the slowest commit took 30 s. We guessed at the lottery of the 503s. But in a later ramp, the slowest commits were mostly the busiest tenants'. A round of thousands of tenants takes seconds, and a turn took only 32 of a tenant's commits, so its line grew until it was turned away.
Its wave then left it a debt of a dozen rounds. Yet those commits share a wave, and are the cheapest of all.

A turn now takes 256 commits, and a debt in the queue of small waves is struck off after a second. Debts between tokens stay. A client that is told to wait goes back to the owner, since another controller would only pass the call on.

`scripts/measure-overload run 400:4 8000:8 200:2` ran twice for each build, in turn, on 32 quiet cores. The new build has all other changes of that hour too, such as reading ahead.

| during the flood | 0.10.0 | `795e6fec0` |
|---|---|---|
| In force in a second | about 3,400; 4,400 | about 6,600; 6,400 |
| The busiest tenants' p50, in s | 13.3; 9.4 | 2.3; 2.6 |
| Their p99 | 21.2; 15.8 | 13.5; 13.5 |
| The other tenants' p99 | 9.1; 6.7 | 2.5; 2.9 |
| 503s | 42,119; 38,849 | 24,103; 20,405 |
| Another token's p50, in ms | 286; 211 | 475; 513 |
| Its p99 | 700; 435 | **1,079; 1,207** |

**That build missed the other token's limit of 1 s.** Its window narrowed only while tenants waited for a turn, and the flood now waited in the lines instead. So a full window, or slow waves in a wide one, now count as strain too. Only `FairQueueTest` shows that. The flood was not measured again.

On four cores that the whole lab shared, a backlog of 1,900 took 30 s before and after, and nothing was refused. There the processors are the only limit, and the wide window caused no collapse.

## Not built

| option | why not |
|---|---|
| Wide waves and collections give way to a backlog | No gain, in the table above |
| A higher priority for the deciding thread | It would gain only where the lab crowds the controllers |
| Lines in the order of each commit's first attempt | The request would have to carry its age, and the owner's queue would need the same order. Under lasting overload, who gets in after a 503 is still chance |
| Fewer threads for calls | Waking them is a quarter of their time, which is about 1% of a controller |

## What stands in the way

The machine is full. During the experiment's backlogs the deciding threads ran for 29% of the time, and waited for a core for another 48%. The agents took 13 of the 32 cores. A backlog is about 19,000 writes, and few of them share a message, since they go to 2,400 switches from three owners.
Of a deciding thread's time, 46% went on applying records and 36% on advancing rollouts. Taking calls in was under 3%.

The third of the backlog whose owner dies ends last. In the run of `c40af60bf`, the survivors applied the new ownership map 370 and 440 ms after the election, probably behind their own commits' records. A call that the client had moved to the other survivor then spent 200 to 400 ms being forwarded.
