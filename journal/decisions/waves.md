# A busy tenant's commits share waves
<!-- topic: The protocol -->

A tenant has one wave open at a time, and at most 32 live versions. Each version lives for the 500 ms of grace, so beyond 8
live versions waves are spaced 31 ms apart. With a wave for each commit, a tenant can therefore make about 32 commits a
second, however fast the machine is. We wanted 50 to be no trouble.

So all of a tenant's queued commits go out together. They take consecutive versions, and only the last reaches a switch.
The other option is `Backlog.MOST_STEPS = 1`, at any commit, such as `107fa7e`.

## Measured

One tenant's small changes on 10 built-in switches, at three rates in turn. Submit to in force, p50 / p99 in ms. One run
each, on a shared 32-core machine, with a load average of about 100 for the first column and 200 for the second.

| commits/s | shared waves | a wave each |
|---|---|---|
| 20 for 5 s | 21 / 28 | 64 / 117 |
| 50 for 5 s | 35 / 57 | 2,386 / 4,320 |
| 200 for 3 s | 33 / 51 | 13,224 / 22,119 |

To take the machine out of it, we ran the same on the controller tests' stepped clock, where every message takes 1 ms: three
switches, 10 s at each rate, and a timeout of 10 s.

| commits/s | shared waves | writes | a wave each | writes |
|---|---|---|---|---|
| 20 | 7 / 7 | 678 | 7 / 7 | 678 |
| 50 | 20 / 35 | 971 | 3,235 / 6,560 | 1,601 |
| 200 | 22 / 37 | 1,029 | 7,050 / 10,003, and 1,467 of 2,000 not committed | 2,040 |

So the difference at 20/s in the lab was the machine. Above the pacing rate, a queue of single commits grows without end,
while shared waves keep both the latency and the writes to switches flat.

## The price

A wave's commits share its fate until it is aborted: one that waits for a dead switch gives way after 1 s, and its other
commits go again. And a version can be committed without ever having been stamped, which every check has to allow for. The
simulation's checks got that wrong twice.
