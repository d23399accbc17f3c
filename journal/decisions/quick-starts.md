# Where a start's time went
<!-- topic: Speed -->

**Problem.** With [start-up caches](start-up-caches.md), upgrading three controllers still took 31 to 34 s, with a p99 of 576 ms, and a command took 1.1 s. We listed when each thread initialised each class (`-Xlog:class+init`), which shows waiting as well as work.
These figures are from four cores of a machine at a load of 100 to 200.

| found | change | gain by itself |
|---|---|---|
| A controller loaded its first class after 1.0 to 1.2 s. ZGC backs the initial heap at once, and that is a 64th of the memory | An initial heap of 128 MiB | The gate after 2.3 s, not 4.0 |
| A command's last 0.3 s came after its output. A JVM that exits waits that long for threads in native code, and gRPC's shared threads outlive a client by a second | The client has its own | 1.14 s to 0.83, at best of seven |
| Logback, the curve's table, BoringSSL and the descriptors were set up in a row, after picocli | `Preloader` does them beside it | 0.1 to 0.2 s of a command, and 0.5 s of 48 agents' start |
| Ratis's log writer notices a stop only after a second | A process that exits doesn't close it. It still takes its last snapshot | Up to 1 s of each stop, by the code |
| The next controller was stopped when the last had five shards, which then got thirty | Readiness waits for the whole share | Not timed alone. It costs half a second |
| A new JVM's first wide commit is slow | `CoreWarmUp` | See below |

## Warming the core

On a core with an imaginary log and switches, a new JVM took 490 to 540 ms for its first commit to 500 switches, 50 to 130 for each of the next five, about 40 for the next fifteen, and then 15 to 30.
At 20 commits a second a controller owns one wide commit every five seconds, so that lasts for minutes. `CoreWarmUp` makes such commits on the main thread, from when the controller has caught up until it is ready, while the agents connect.
Unlike the [rehearsal](warm-up.md) of old, it opens no port or file, and nothing waits for it.

## With 2,400 agents

One run of each on 32 cores, at 20 commits a second, with only the tenants that are committed to. The lab kept 22 cores busy on average. The second commit has a few other changes too, and fresh lists of classes.

| | `e2405719` | `55165e58` | must |
|---|---|---|---|
| A killed leader votes, s | 5.9 | 4.8 | 5 |
| All three killed: they vote, s | 7.7 | 4.7 | |
| And commits flow, s | 15.2 | **16.6** | 12 |
| Three upgraded, s | 36.6 | **38.0** | 30 |
| The p99 meanwhile, ms | 673 | **707** | 100 |

So a start is quicker, and **the upgrade is neither quicker nor less felt**. Of each controller's 12.6 s, 1.8 go on stopping, 4.2 on starting, and 5.5 to 6.5 pass between serving and its first shards, while the agents connect. The warm-up shows no gain here, where a wide commit's median is 360 ms.

## What gained nothing

- A cache for commands alone: 0.49 s either way, for a command that finds no cluster.
- Four compiler threads: ready after 8.1 s and 19 s of CPU, against 6.6 and 14. The compilers are 43% of a start's CPU. The quick compiler alone gave 6.2 and 11, but a controller runs for a week.
- For a command: not verifying the cache, not relocating it, and not verifying bytecode. A cache without linking was 0.1 s slower.
