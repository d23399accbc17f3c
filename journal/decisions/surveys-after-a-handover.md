# After a handover, commits go first and surveys are spread out
<!-- topic: Speed -->

**Problem.** In `release` at full size, [89 of the slowest 110 commits](../runs/where-the-time-goes.md) began within 3 s of a controller's stop, kill or pause, and the election was the smaller part of their time.
Each of the two survivors surveyed all 2,400 switches in about 1.2 s, and every agent synced the new epoch to its disk meanwhile. That took 5 to 7 more cores, just as the commits that had been held up arrived.
[The limit of 32 unanswered surveys](what-a-failover-costs.md) didn't stop it, since the agents did answer.

## The change

A switch *lacks only the epoch* if it has answered this controller's last survey, its settings and the format level are the same since, and nothing firm suggests that its tables are wrong.

- Such switches are surveyed over 8 s, or one in 3 ms if that is sooner. All other surveys go ahead of them, as fast as before.
- A write to such a switch no longer has a survey sent ahead of it. Every order carries the epoch, and the agent stores that before it writes, so rule 7 is untouched. Without this, the slower pace would have put up to 500 surveys into a wide commit.

The survey ahead of a write had been kept because its findings decide which slices are suspect. But a write names its whole slice by digests, so a wrong slice declines it. Switches that a commit doesn't write to were never surveyed for it, and every controller notes the signs of drift in all shards.

**The cost.** A switch that gets no order hears of a new epoch up to 8 s later, where it took 1.2 s, or 7 s if switches were slow. Until then it may obey a replaced owner, whose writes describe a state that the ledger has had, and whose records the ledger ignores.
A wrong slice of which no agent has told is found that much later too.

## What it gained by itself

There was one run of each build, on one machine of 32 cores, with 2,400 switches, 15% of the tenants and 20 commits a second for 90 s. The leader was paused three times, and killed once. Both runs passed.

| | before | after |
|---|---|---|
| Commits over 250 ms in the 3 s after each fault | 18, 8, 2, 6 | 3, 7, 2, 6 |
| The slowest after each, in ms | 717, 568, 339, 389 | 393, 474, 344, 406 |
| p50; p99 of the run | 25; 339 | 27; 254 |
| Cores that the host took during each fault | 5.7, 3.3, 1.8, 4.9 | 0.2, 3.9, 4.1, 3.2 |

**This is weak evidence.** Nearly all of the gain is in the first pause, in which the host was also far quieter. With small tables and no replaced agents the machine had 16 idle cores, and the burst did little harm even before.
The full-size runs in [the table](../runs/where-the-time-goes.md) have other changes too.

## Not built

| option | why not |
|---|---|
| A shorter survey, without the cables, when only the epoch is new | It needs a new message, and would leave the burst of 2,400 syncs |
| A higher priority for the controllers' threads | It gained [a third](../runs/where-the-time-goes.md#a-higher-priority-for-the-controllers-which-is-not-in-the-product), and only beside other processes |
| Less work when a stream is lost | An agent spends about 3 ms on that, in code that it has never run. It loads no class, so the start-up cache can't help |
