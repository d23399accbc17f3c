# One fair queue
<!-- topic: Overload and recovery -->

## The problem

A failover took half a second, and commits then waited 24 s, because [the throttle](admitting-by-delay.md) read the pause as overload and
told them to stay away. Commits that waited for a dead switch filled the caps and shut everybody out. A bystander that a flood had
turned away twice stood behind the whole flood. Nine checks turned load away, and none of them knew who was asking.

## What was built

`FairQueue` gives tenants their turns by deficit round robin, among tokens and then among each token's tenants. `Shares` bounds
memory in the same two levels. [overload.md](../../docs/overload.md#overload) has the rules. The choices in it:

- **A turn is for a tenant's wave, and is paid for afterwards.** A wave's cost grows while it waits, so a tenant that had to save up
  for it first might never catch up.
- **A quiet tenant goes ahead of the round**, as in FQ-CoDel, since many operators use one token for everything. At first any tenant with
  credit did, and in `QueueTest` a bystander waited for 899 waves of 900 flooding tenants, which all start with credit. Now a third waiting commit ends that.
- **Wide waves have their own window.** One of them fills a window, and small commits [didn't wait for them before](wide-waves.md).
- **A commit whose turn would come too late gets a 503, and no refusal.** Nothing is wrong with it, and the client may send it again. The
  same goes for one that came before the agents had been heard. Lengthening its deadline would have broken `timeoutMs`.

## How much to let out at once

All runs were on **four cores of a shared machine**, at a load average of 90 to 190, one run each. The whole lab shared those cores, and couldn't
carry the rate. So these are runs of overload, and only large differences mean anything. There were 4,000 tenants on five
switches and 500 one-rule commits a second for 30 s, and the leader was paused twice for 5 s.

| | done a second, from 6 s on | timed out, of 15,000 | 503s | p50, s |
|---|---|---|---|---|
| The throttle (`0f0fced`) | not reported then | 9 | 100,339 | 14.4 |
| A fixed window. A commit is let out while it has a quarter of its time | 313 | **184** | 19,001 | 8.0 |
| The same, and time for three waves like the last. Nothing is turned away when it comes | 283 | 0 | 14,698 | 7.3 |
| The same, but what the queue ahead makes hopeless is turned away when it comes. **Kept** | 473 | 0 | 3,453 | 2.5 |
| The third row with an adaptive window, which narrows when waves take over 100 ms (`ad37592b`) | **124** | 10 | 47,806 | 34.6 |

The 503s include those of the loading. The kept row later had its estimate made lower, and gained the limit below. It was not run again in this form.

**The adaptive window did least.** On a busy machine every wave is slow, so it shrank. Probably the waves were slow because of the API and
the compilers, which a narrow window doesn't relieve, and fewer waves shared each sync and each message. It might give bystanders less delay on a
machine with cores to spare. That was not measured.

**The 184** were of two kinds. A wave took up to 6 s, and had been left 2.5. And copies of calls, sent on with no time left, found room and were refused.

**A fixed window is too wide for a starved machine at a low rate.** Three controllers shared one core with busy loops, at 20 commits a second,
so the window was never full. Now nothing more is begun while the oldest of four or more waves has taken 2 s.

| refused, of 400 | beside one loop | beside four |
|---|---|---|
| The window alone | 25 | 3 |
| With that limit (`f46b5f80`) | 0 | 0 |

The median commit went from 9.7 to about 12 s, retries included.

## A failover under load

The same workload for 80 s, with the leader paused seven times, on the same four cores. At `df74ef1` it **failed**, with 79 of 40,000 timed out, which led to the
third row above. At `eafa0381` all committed, with seven elections and **no 503**. The slowest took 4.0 s, and was due in the first six seconds, before
any pause, when the median was 1.2 s. After those the slowest took 3.5 s and the p99 was 2.0 s. That is far from one election's time, and these cores were nearly full.

## What is not shown

[Later runs, on more cores](overload-measured.md), replace these figures.

`flood` on the same four cores (scale 0.01, 3,000 commits a second for 2 s, `small` and `path` only) refused nothing. The bystanders' p99 was **7.5 s**, against 11.0 s with the throttle.
Two commits were done in the flood's first second, so the cores were gone before the queue had anything to order. The queue shares out
waves, and not the work of receiving requests. The goals for bystanders, for twice the capacity and for a failover at the peak need a quiet machine.

## Wrong guesses

- That turning commits away early would only cost processor time in retries. It was no worse, and in that one run much better.
- That the API's budgets might also take a pause for overload. They count only what is held at present, and ask for 250 ms, so they were left alone.
- That the queue's trial in the simulation filled the memory. A planted bug that never answered a shed commit went uncaught, until the trial began with a burst.
