# Letting in what can be done promptly
<!-- topic: Overload and recovery -->

[One fair queue](fair-queue.md) has since replaced what is described here.

## The problem

Commits were admitted by count: 2,500 undecided at each owner, and "retry in 200 ms" beyond that. In the `flood` workload, 900 tenants send
24,000 commits in 4 s. A busy machine did about 420 a second, so what was let in queued for longer than its 10 s and was
*refused*. The deciding threads fell seconds behind, heartbeats came late, and shards moved twelve times in 35 s, which added to the work.

## Options

`flood` at scale 0.02, seed 1, one run each. The 32 cores were shared, and the load differed from run to run. The p50 before
the flood shows by how much, so only large differences mean anything. Times are in ms, and include the client's retries.

| | commit | p50 before | timed out | 503s | the flood's slowest | bystanders' p50; p99 |
|---|---|---|---|---|---|---|
| By count | before `ab7163b` | 114 | 4,208 | 96,314 | refused | 7,822; refused |
| Room by delay, and a turn for each commit | `54ef903` | 80 | 0 | 40,806 | 35,228 | 337; 25,522 |
| Room by delay, and a turn for each tenant | `612eafa` | 18 | 0 | 24,966 | 16,920 | 21; 14,377 |
| The same, with earlier turns for tenants that have asked for little | `7816f1a` | 86 | 233 | 84,181 | refused | 1,145; 30,798 |
| A turn for each tenant again, at a load average of 25 to 40 | `a6cf8d3` | 12 | 0 | 16,931 | 15,030 | 9; 8,226 |

- **Room from the rate of decisions** (`ab7163b`) was replaced before it met the flood. An idle owner's rate says nothing, so it needs a floor, and a
  floor that lets an election's backlog in is 3.5 s of work on a slow machine. Now each commit that took under half a second
  widens the room and each slower one narrows it, but only while the room is in use.
- **A turn for each commit** ended the refusals. But a tenant's commits came back one by one, each to a wave of its own, and a
  bystander that was turned away twice stood behind them all.
- **A turn for each tenant** brings them back together, and they share a wave. This is what we kept. Both of its runs
  had the quietest machine, so it is not shown to hold on one as starved as the others had.
- **Earlier turns for light tenants** were meant to cut the bystanders' tail. There were three times as many 503s and the shards
  moved again, probably because every tenant starts out light and the flood came back faster than the pace. It was taken out.

## Commits that are let in too late

The room reacts only once commits have been decided, and it started at 400 waves. On a machine that is slow enough, that is too late. A `ramp` up to 5,000
commits a second, with the whole lab on **three cores** (scale 0.003, seed 9402, steps of 4 s), had commits let in and then refused as `TIMED_OUT`.
The API's threads were busy with 503s, the deciding threads got a tenth of a core each, and each step of a commit took up to 2 s. One run each:

| | timed out, of about 11,400 sent |
|---|---|
| As it was (`b9b1ea9`) | 445 |
| The later a commit, the more it narrows the room; and the least room while the deciding thread lags by half a second | 508. The second part was dropped, and never committed |
| The first part; and a busy owner turns away a commit that has less time left than twelve times its lag | 0 |

So the room was not the point. Probably a call could use up most of its time on the way to its owner, and was then let in because there happened to be room.

`chaos` then showed the same after a cold start (0.1, seed 9303, `b9b1ea9`): one controller was alone for 15 s with all that had waited, and 106 commits timed out.
So a fresh controller now starts with room for 128 waves, and earns the rest. What that adds by itself was not measured.

## What is still weak

A bystander that is turned away twice, in the first seconds when the room is quite full, gets a turn among the flood's, up to 10 s
ahead. That is its p99. Only the owner turns commits away, so each 503 costs two deciding threads some work, and they can still fall
behind far enough for shards to move. Turning the flood away at the controller that takes the call would be the next step.
