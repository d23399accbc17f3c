# Election time-outs
<!-- topic: The ledger -->

A dead or paused leader stops every commit until it is replaced, and a busy one must not be replaced at all. Ratis looks at its
timer only once per time-out, so it notices a silence after one to two of them.

The slowest append, in ms, of a follower that appends every 5 ms across the fault (`scripts/microbenchmark LogBenchmark failover`): the
median and the worst of ten trials, on a **busy shared machine** of 32 cores.

| shortest time-out | load average | leader paused | leader killed | planned handover |
|---|---|---|---|---|
| 250 ms | 16 to 45 | 445, 666 | 547, 690 | 31, 105 |
| 150 ms | 110 to 210 | 478, 624 | 756, 1,260 | 742, 1,532 |
| 250 ms | the same run | 581, 833 | 975, 1,387 | 496, 3,311 |
| 500 ms | the same run | 1,049, 1,517 | 1,354, 1,781 | 813, 3,793 |

The last three rows ran side by side while a plain append took up to 600 ms, which is what their handovers show.

**250 ms, drawn up to 400, was chosen.** 500 misses the goal of one second. 150 saves 100 to 200 ms, but leaves too little room
for a pause of the garbage collector; we reasoned that, and did not count needless elections at 150. At 250 the term did not
move while a gigabyte was loaded and a member was refilled by snapshot, at a load of about 40.

What keeps a busy cluster from electing:

- Pre-vote, so one slow follower can't depose a leader that the other still hears.
- Eight heartbeats to a time-out, on threads of their own, and also while an append waits for a disk.
- A follower whose own timer was late by a quarter of the time-out listens for another round first.

What keeps an election short: followers keep connections to each other; a pre-vote to a silent member is given up after half a
time-out, because Ratis holds a rival's requests until its own have ended; and a proposal goes to the new leader the moment that
one is known, without waiting for the old one's deadline.

## A dead leader needs no time-out

In a full-size `release` run, 14 of the 60 slowest commits waited 180 to 700 ms for a leader that had been killed. The time-out is
there to tell slowness from death, but a host that refuses the connection has already said which. So a follower that has missed two
heartbeats calls the leader. If that fails at once, and a majority miss the leader too, the one with the best log stands
(`Succession`). The majority takes the place of the pre-vote: one follower behind a rejecting firewall can't depose anybody.
Likewise a controller whose streams have all closed loses its shards at once. A pause, a partition or a power loss still takes the
time-outs.

In the next full-size run the election took 13 ms, and five commits waited 150 to 410 ms. We had expected about 120. Probably the kernel frees a killed
process's 3.7 GiB before it closes its sockets, so that they are silent and not refused for a while; that was not measured.

## Ratis's defaults

Ratis's defaults close the server after a pause of a minute, and keep a leader that lost its majority from standing for 10 s.
Both are changed. A leader that was stopped for 90 s rejoined by itself, and its first append took 700 ms; the slowest at the
other member, across the failover, took 626 ms.
