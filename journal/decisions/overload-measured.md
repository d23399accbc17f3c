# Overload, measured
<!-- topic: Overload and recovery -->

## The problem

[The fair queue](fair-queue.md) was built on a starved machine. In its first run at full size, on 14 virtual machines at `f84f6aa6`, loading took 422 s.
Then 500 commits a second overloaded the cluster for good: 130,000 commits became 8.5 million attempts, a heap filled, and 70,142 were wrongly refused.

## What was changed

- **Retries are paced by answers** (`RetryBudget`). Only doubtful hedges had a budget. Every call that got a 503 came back within a second, so the load grew with the backlog.
- **A waiting commit holds only its packed change.** It used to keep its body and its parsed rules too. The saving was not measured.
- **A controller that is 2 s behind takes no more commits.** Nothing bounded the calls in its inbox but the API's 20,000. No run below is known to have reached it. At first it turned away lookups and cancellations too, which a second reader found. A controller that wakes from a pause also does it, until its old events are done.
- **The window widens**, up to eight times, while the deciding thread keeps up and waves take 25 to 500 ms. Rules cost a quarter as much. Unlike
  the adaptive window that lost, it never goes below the fixed one. Only `FairQueueTest` shows what it does over a long round trip.

Lower limits on waiting calls were considered and not built. They would turn memory into retries, and the API's limit doesn't tell a token's tenants apart.

## A wrong guess

We blamed the fixed window for the slow loading. The metrics, read afterwards, point at one slow machine. Its waves took 520 ms against 215 and 245,
and commits spent 327,000 s in its queue against 19,000 and 73,000. Loading did 750 tenants a second in about the minute that it owned no shards, and 400 afterwards.
**The judge of health didn't move those shards again**, probably because the queue keeps such an owner's inbox short.

## Measured

One run each, with the whole lab on 14 cores that nothing else used, while the machine's other cores were busy. 2,000 probes a second. Times are in ms.

| | `0f0fced` | `a6f13010` | with the changes |
|---|---|---|---|
| Loading a tenth, with all cores full | 28.1 s | 35.3 s | 29.8 to 31.8 s, in three runs |
| `steady` at a tenth: p50; slowest of 150 | 18.1; 98 | 17.6; 123 | |

| run | goal | result |
|---|---|---|
| `peak` at a tenth, 150 a second for 120 s; only the window changed | p99 250; slowest 1,000 | **1,020; 2,266**. The p99 was 238 before the first fault. The cores were 85 to 99% busy |
| `steady` at a tenth, 600 a second for 30 s, beside a build | | p50 226, p99 1,549, and no 503 |
| 500 one-rule commits a second on five switches, with the leader paused seven times | one election | p99 472, slowest 729, and no 503 |
| `gray` at a tenth, for 200 s: slowest bystander | 3,000 | 2,040 |
| The same: p99 from 5 s into each fault | 252 | **504 to 1,483**. It was 562 with no fault, and 980 beside the costly requests, which go on during the faults |
| `flood` at 0.02: bystanders' p99 | 136 | **1,836** |
| `ramp` at 0.02, offered 2.4 times its capacity of 2,051 a second | 90%; no time-out | **88%**; none. 151,000 503s for 132,500 commits, and no election |

## Against the last round

`lab generate peak --scale 0.1 --rate 300 --seconds 130 --seed 25101`, run with `--probe-rate 2000 --switches-per-process 24` on a machine of 32 cores that did nothing else.
Old and new alternated, each under its own lab. Every run kept every promise and refused nothing. In the first series the controllers' upgrade outlasted the commits.

| | p50 | p99 (goal 250) | slowest (goal 1,000) |
|---|---|---|---|
| `5f346d6` | not kept | not kept | 22,027; 1,053; 2,002 |
| `09797ff` | 64; 87; 89 | 509; 653; 661 | 1,226; 1,374; 1,526 |
| `5f346d6`, a second series | 95; 56; 64 | 512; 565; 426 | 22,014; 24,448; 1,054 |
| `79ac701` | 91; 95; 100 | **644; 627; 676** | 1,822; 1,548; 1,480 |

**The tail of over 20 s is gone**: the old code had it in three runs of six, and the new in none. **But the p99 is worse in all three pairs**, by a tenth to over a half,
and the lab uses 2 to 6% more CPU. Both goals are missed. We haven't found what the loss is made of. Twice as many epochs, the grace period's echoes and agents
without the optimising compiler are the first things to try. The slowest commits of `09797ff` were mostly wide ones, behind their tenant's earlier commits.

## What is left

- In `peak` a paused leader cost about 830 ms until commits moved again, and working off the backlog 400 to 500 more. A planned handover was not measured apart from the other faults.
- The queue orders waves. Receiving a flood's requests is still first come, first served, which is the likeliest cause of the bystanders' wait.
- At 600 a second, the slowest commits were wide ones that waited 2 s behind their tenant's earlier ones. Probably `inlineSteps` lets only a few share a wave.
