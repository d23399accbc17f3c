# The grace period stretches when a switch is slow
<!-- topic: The protocol -->

## The problem

Promise 4 rested on every packet crossing the fabric in 500 ms. On a [starved machine](starved-machine.md) some took 0.85 to 1.4 s, met the floor of a
later version, and were dropped. Old rules should also be gone within a second, so the period can't simply be longer.

## Options

| option | verdict |
|---|---|
| Collect only when the room is needed | `COLLECTED` would take for ever on an empty switch, and at 85% full the room is always about to be needed |
| [Barriers](draining.md) to every switch, once for each hop | Built earlier (`8ad9ec9`). They protect nothing while an agent is away, and cost 2,500 round trips for a tenant on 500 switches |
| Agents test their switches ten times a second, and report stalls | 24,000 round trips a second in an idle fabric, and a host that is frozen reports nothing until it is too late |
| **Keep the 500 ms, and stretch them while answers are late** | Chosen |

Only the last and the barriers were built. A switch that stalls holds its answers as it holds its packets, and the controller already sees most of those
answers. So `AnswerTimes` notes when a switch last took 250 ms, or has an order that old. A version goes once none of its switches has been late for a whole period, or
after eight periods. Its edges have just answered the flip. A switch between them may have been asked nothing, so it gets one echo, unless any other order
has gone to it since.

While a period is stretched, a busy tenant's waves are spaced further apart, so that its 32 live versions last.

## Numbers

`lab generate steady --scale 0.002 --seed 2501 --rate 40 --seconds 40`: ten switches, 1,000 probes a second. Single switches were paused for 0.6 to 1.4 s. Old and new
ran alternately, three times each, on a virtual machine of 8 cores with nothing else on it. The pauses excuse every loss, so all twelve runs passed.

| paused | | probes lost, of about 50,000 | in force to collected: p50; p99, in ms |
|---|---|---|---|
| A spine or core, every 2.5 s | `0f0fced` | 71, 77, 61 | 523 to 543; 1,510 to 1,637 |
| | `ae09bac` | **0, 0, 0** | 533 to 563; 1,894 to 1,984 |
| Any switch, every 0.9 s | `0f0fced` | 648, 681, 669 | 537 to 550; 1,780 to 1,792 |
| | `ae09bac` | **0, 0, 0** | 1,333 to 1,383; 5,083 to 5,167 |

The last column's price is paid only while switches stall. The echoes are always paid for: at 500 commits a second at full size (`e374b61`, 14 machines) they were
17,000 beside 80,000 writes in ten seconds, on each controller. They went after a quarter of the period then, and now go after half, so that more switches have been asked something anyway.

## What we got wrong

At first a stream's end counted as one late answer. Seed 343 of the simulation showed why that is not enough: an agent ends its streams when its
switch has hung for 1.6 s, and the version went half a second later, just as the switch woke with its packets. A switch whose stream ends with an answer overdue now
counts as late until it answers again, for up to 2.5 s.

## Limits

These were the limits then. Collection [now waits for evidence](../bugs/silence-taken-for-good-news.md), which ends the first two and the stalled edge.

- A packet that is held for over 4 s is still dropped. So is one in a switch that had no stream when the version ended, after 500 ms.
- A stream that ends with no answer overdue looks like a dead agent's, whose switch forwards as ever. Seed 105961 **fails** so: an agent changed from a relayed
  stream to a direct one just after its switch froze. An idle switch that has hung for 1.6 s looks the same. The evidence is there, as a new stream
  that says no hello, but the core is not told of it. Waiting after every lost stream would hold rules for 2.5 s whenever an agent dies.
- A full queue in a switch that answers promptly shows nothing. Nor does an edge that stalls just after it has answered the flip, until it is asked something else.
- A slow controller or control link looks like a slow switch. That keeps rules longer, and drops nothing.
