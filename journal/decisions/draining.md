# When an old version may go: a grace period, or barriers
<!-- topic: The protocol -->

Once no edge stamps a version, packets that carry it may still be in queues. Collecting too early drops them (the floor
keeps them from being mixed), and collecting late holds table room.

- **Grace.** Wait 500 ms.
- **Barriers** (commit `8ad9ec9`). Make a round trip to every switch of that version, once for each hop that a packet may
  have left (5 at most), and then collect. A switch that can't be reached is skipped, or one dead switch would stop the
  collection of every tenant that crosses it.

Markers that follow the packets were not built. They would need a path for each rule, and entries to carry them.

## Measured

`steady` at scale 0.002, seed 1: 10 built-in switches, 400 commits in 20 s, 1,000 probes/s. One run each, on a shared
32-core machine whose load average is given, so read the times as rough.

| faults on `spine-1` | | load | in force to collected, p50 / p99 ms | probes lost |
|---|---|---|---|---|
| none | grace | 65 | 513 / 613 | 0 of 30,880 |
| | barriers | 60 to 140 | 76 / 207 | 0 of 33,353 |
| paused, three times for 0.2 s and three for 1.5 s | grace | 100 | 516 / 1,932 | 17 of 30,707 |
| | barriers | 75 | 22 / 1,250 | 0 of 28,124 |
| cut off from the controllers three times for 4.5 s, and meanwhile paused nine times for 0.3 s | grace | 260 | 842 / 5,742 | 0 of 38,265 |
| | barriers | 290 | 125 / 3,680 | 2 of 34,014 |

No probe was mixed, and the pauses excuse every loss. In the third grace run six commits also reached their deadline,
with that spine cut off for three quarters of the time. The last two rows are few events on a starved machine.

## The choice

We expected barriers to be slower and no safer. Where the switches answer they are better on both counts: 7 to 20 times
quicker at the median, and a paused switch keeps its packets.

We kept the grace period all the same, for the case that this system is for. While an agent restarts or is cut off, its
switch forwards and gives no evidence. Barriers must then either wait, which lets one dead switch fill the tables of all
its neighbours, or go on with no protection at all, as in the last row. A fault of an agent excuses no loss. What the grace
period loses is packets that a switch held for over half a second.

Two more reasons were not measured. A one-rule change to a 500-switch tenant would cost 2,500 round trips, where a commit
otherwise costs what it changes. And an OpenFlow barrier orders control messages, and promises nothing about packet queues.

Barriers *after* the grace period would save the 17 probes, at the price of those round trips. [A cheaper form of that](stretching-the-grace.md)
was built later.
