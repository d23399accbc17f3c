# A controller's return
<!-- topic: Speed -->

**Problem.** An upgrade of all three controllers took 92 s at full size, and about tripled the commits' p99. With [start-up caches](start-up-caches.md) and no rehearsal it still took 49 s.

These runs had a quiet machine of 32 cores, all 2,400 switches but only the tenants that commit, 20 commits a second for 55 s, and seed 7802. There is one of each, and all kept every promise.
`923cf871` has a property for each old way, and the script. The first run waited 36 s for its host's CPUs, and the others under 2 s, so it is somewhat too slow.

| | upgrade, s | epochs | p99 during it; slowest, ms | CPU of controllers; agents, s |
|---|---|---|---|---|
| Only the caches | 49.0 | 12 | 459; 831 | 1,007; 1,016 |
| With the three changes below | 40.1 | 10 | 323; 450 | 869; 922 |
| And six compiler threads in place of two | 37.6 | 10 | 317; 527 | 877; 874 |

The three were not timed one by one. Six compiler threads were not kept: the p99 was the same, and they took 30 s of CPU in a start's first 10 s, against 13.

- **Only a controller that gains shards, or joins, surveys the switches.** Every controller used to, at every epoch, and ahead of its next write to each. So the first wide commit after an epoch paid for 500 surveys.
  The others have nothing new to learn, and their orders carry the epoch anyway. If nobody gains or joins, or the format level rises, all survey as before. A switch that the new owner can't reach hears of the epoch with its next order, or within a minute.
- **Shards return in two epochs, not four:** five, and then the rest. With the first change, a restart costs each switch at most 6 surveys, where by the code it cost 17 (`CommitBudgetTest`).
  The simulation demanded steps of at most five. It now demands that of the first step only, and also that two steps are enough.
- **The agents of one process redial in turn.** All 240 used to dial at once, on the two threads that carry the other controllers' orders. `ReconnectPacerTest` demanded that, and now demands this.

## Where the rest went

In the second run each controller took 13.3 s:

| s | for | since |
|---|---|---|
| 3.4 | Stopping, of which the handover took 0.1 | The ports close side by side. Ratis's log writer still notices a stop only after a second |
| 2.7 | The JVM and the start gate | |
| 1.1 | Opening the ports | |
| 5 | The agents' handshakes, which took 6.3 s of CPU on two threads, and 9.4 s on the port's | Half as many threads as the port has |
| 1 | Counting as warm | 0.5 s |

We had meant to pace the handshakes at the controller. Its two threads already did, and were the largest part of the wait.

## Agents

One process with 48 agents and full tables took 11 s of CPU to succeed another: 5.5 s to decode the tables, 1.8 for 144 handshakes, 1.3 to compile, 0.9 to collect and 0.8 for its keys and arguments.
The optimising compiler made that 19 s. Building the table of the certificates' curve on another thread (`9efdb528`) gained a command nothing on a busy machine, and was removed.

## At full size

This is one run of `5b7f6206`, with all of the above and that day's other changes: `release --scale 1 --seconds 200 --seed 7811`, on a quiet machine of 32 cores. It kept every promise. The earlier figures are from other runs and machines.

| | earlier | now | wanted |
|---|---|---|---|
| All controllers upgraded | 92 s | 34.0 s | 30 s |
| The p99 meanwhile; with no fault | | 576; 150 ms | About the same |
| All agents upgraded | 284 s | 296 s | 120 s |
| A killed controller votes again | 30 s | 5.9 s | 5 s |
| The slowest commit beside a paused leader | 570 to 840 ms | 393 ms | |

**So each of those goals is missed.** A stop now takes 2.2 s, the start 4.6 s, and the agents' arrival with the warm time 4.4 s.
The slowest commits came when a cold controller got 30 shards, 0.2 s after its first five: it was ready as soon as it was warm, so the next controller stopped at once. Readiness should wait for its full share.

The caches gained the agents' upgrade nothing here, against our guess. The lab puts a batch of 48 agents into one process, which decodes their tables on four threads, and a batch took 5.9 s.
A restart of all controllers, and a failover in a surge, were not timed.
