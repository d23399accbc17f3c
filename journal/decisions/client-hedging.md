# Leaving a silent controller
<!-- topic: Overload and recovery -->

## The problem

A dead controller closes its connections, and a stopping one says so. A paused one does neither: a commit
sent to it waits out the pause, though the cluster replaces it in about half a second. But sending
everything twice would load the cluster most just when it is slow. Sending again is always safe, because
attempts share a request id; the question is only when.

## Options

- **Neither.** Each commit goes to the controller with the fewest unanswered calls, and stays there.
- **A timer.** A commit unanswered after 80 ms is also sent to another controller.
- **Pings.** Each controller is pinged every 20 ms. One that is silent for 50 ms, or says that it isn't
  ready, gets nothing new, and what it holds is also sent to another.
- **Both.**

They differ in two constants, so there is no losing commit: a huge `Health.SILENT_AFTER_TICKS` turns the
pings' verdict off, and a huge `Timing.LATE` the timer.

Three real controllers and eight switches, 100 one-rule commits a second for 5 s, one controller stopped
with SIGSTOP for the last 4 s. Ranges over three runs, on a shared machine with a load of 90 to 190 on 32
cores, so only large differences count.

| | follower paused: slowest, ms | hedges | leader paused: slowest, ms | hedges |
|---|---|---|---|---|
| neither | 4,029 to 4,084 | 0 to 4 | 4,030 to 4,244 | 14 to 18 |
| timer at 80 ms | 397 to 505 | 18 to 39 | 438 to 730 | 51 to 107 |
| pings | 389 to 455 | 1 to 3 | 493 to 650 | 2 to 3 |
| both, timer at 80 ms | 403 to 531 | 14 to 43 | 560 to 710 | 48 to 65 |
| both, timer at 200 ms | 364 to 426 | 3 to 10 | 485 to 714 | 31 to 56 |

(Even "neither" hedges a little, when a controller wakes and says that it isn't ready.)

## The choice

Pings, with the timer at 200 ms behind them. The first version had it at 80 ms, on the guess that the two
together would beat either. They don't: with any of them the slowest commit is the cluster's own failover.
What differs is the waste. A timer can't tell a silent controller from a healthy one that is waiting for
the silent one, so it resends the whole backlog in the middle of a failover. It stays only for what pings
can't see: a controller that answers them while its deciding thread is stuck. That case is tested against
a fake, and was not measured.

## What keeps it from making things worse

- Hedges come from a budget: a tenth of the calls, 400 in a burst, and more for each 8 KiB. The timer may
  use only half. A change over 3 MB is sent again only once its controller has been in trouble for a second.
  ([Since then](repeating-by-id.md) a large change is repeated by its id, and leaving a stalled controller is free.)
- An answer with a time to retry is waited out, and turns the timer off for that commit.
- Silence is counted in the client's own ticks, so its own pause accuses nobody.
- Requests over 256 KiB use a second connection, so that pings don't queue behind them.
- A denial that follows an unanswered attempt is reported as unknown, since the first may have got in.

Against three fake controllers over TLS, in the same process and on the same busy machine, the client made
796, 2,116 and 7,113 commits a second in its first three spells of 3 s. Its warm ceiling wasn't measured.
