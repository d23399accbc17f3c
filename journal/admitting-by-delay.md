# Letting in what can be done promptly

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

## What is still weak

A bystander that is turned away twice, in the first seconds when the room is quite full, gets a turn among the flood's, up to 10 s
ahead. That is its p99. Only the owner turns commits away, so each 503 costs two deciding threads some work, and they can still fall
behind far enough for shards to move. Turning the flood away at the controller that takes the call would be the next step.
