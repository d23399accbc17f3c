# A controller's share of the shards follows its pace
<!-- topic: Speed -->

**Problem.** On separate machines, one controller had lost three of its eight cores to other guests. It was never four times as slow as the others, so it had no symptom and kept an even share. It owned 425 of the slowest 610 commits of `cloud`.
And a controller that did lose its shards for [slow rounds](slow-rounds.md) got all of them back after each probation. At 24,000 switches two such tries had 266 of the slowest 680 commits.

## What to measure

| option | verdict |
|---|---|
| The time that applying the same records takes | Not built. It would also measure a controller that owns nothing. But an owner applies its own records more cheaply, so one that lost shards would look slower still |
| How long the deciding thread waits for a core | Not built. A guest can't see all that its host takes, and the other threads matter as much |
| **The median round of writes, which heartbeats carry already** | Chosen. Fewer shards make it shorter, so the rule stops by itself. No message changes |

A busy controller has slow rounds too, and work that moved would take its slowness along. So a controller counts as slow only while its deciding thread runs for no more than ten points above the busiest other's.
That also spares one whose code is cold. The price is that a machine whose cores are merely slower looks busy, and keeps its share.

## How much to move

Every move is an epoch, for which each agent syncs its disk and each gainer surveys all switches. So shares in proportion to the measured pace were rejected, since they would follow every wobble.
There are three weights, 6, 3 and 1, and `ShardPlacement` deals out by them, also when a controller dies. A fall takes 10 s of evidence, of which each contrary moment undoes three. A rise takes 5 to 640 s, doubling with each relapse.

Every controller judges every member, as it does for symptoms, so a new leader has about the same view. One that has just started knows nothing, and evens the shares out if it leads.

## After a restart

In a full-size `cloud`, the killed leader's rehearsal managed 76 commits on the crowded machine. It got five shards, whose commits took 4 s, and 3.5 s later it got twenty. Its commits then took up to 12 s, and it was relieved 9 s later. That was the day's worst tail.
So a controller that has rehearsed now begins with the smallest share, and gets more after 3 s of no more than twice the others' rounds. If it has too few rounds for a figure, its deciding thread must keep up instead.
One that passes within 6 s gets the rest in one step, so a healthy upgrade has no more epochs than before. Holding all shards back until it keeps up was rejected, since only real commits warm an owner's code.

## What it gains

These are three real cores on a stepped clock, at 100 commits a second (`SlowRoundsTest`, `ShareDamperTest`). **It has not been run on uneven machines.**

| | before | after |
|---|---|---|
| Shards of a controller whose rounds take 60 ms longer | 20 | 12 after 10 s, and 4 after 20 s |
| Its shards when another dies, at half a share | 30 | 20 |
| The most that one with rounds of 200 ms gets in a try | 20 | 4 |
| Moves in an hour, if it is slow only with a whole share | None | 12 at most, once the wait has grown |

**What it costs.** A controller that has really recovered from `slow_rounds` or `starved` needs 10 s and one epoch more to get its share back. At a low rate of commits there are no rounds to compare, so a backlog that comes then is still split evenly.

**What failed.** At first every recovery went through half a share. The simulation demands that a controller has its shards back in two epochs, and seed 19 of the trial `HEALTH` failed. It was right: in an idle cluster the step between shows nothing, so it is left out there.

The first version also flapped at full size. A slow controller had half a share while the others were no majority, and that was judged by heartbeats. A paused controller that woke counted for a moment, then didn't, and then did, before it could take any shard.
Shards went from 20 to 8, to 20 and to 8 within 5 s. Now only those that own shards count, which changes with an epoch and with nothing else (`SlowRoundsTest.andKeepsThemUntilThatOneCanTakeShardsAgain`).
