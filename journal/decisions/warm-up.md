# A fresh JVM rehearses before it serves
<!-- topic: Speed -->

The rehearsal was later removed in favour of [start-up caches](start-up-caches.md).

**Problem.** In a rolling upgrade every controller is a new JVM, and takes a third of the shards seconds after it starts.
Its first commits load and interpret TLS, HTTP/2, protobuf, Ratis and our own code. A `release` run has 6,000 commits, so
its p99 is decided by 60 of them.

**Options.**

- Nothing (`--warm-up-ms 0`).
- Feed a private core in memory. Not built: the core is the small part of the path, and a second, fake log would have to
  be kept like the real one.
- Start two throw-away controllers in the same JVM, with their own authority, folder and loopback address, and run
  commits and a handover through them against stand-in agents. There is no second code path. Chosen.
- A cache of loaded classes (`-XX:AOTCache`). Not tried. It would help the start itself, and could be added.

**Measured.** One controller, twelve stand-in agents, the first 100 small commits after `/readyz`, 20 ms apart, in
alternating runs. The machine was shared and very busy (load 85 to 100 on 32 cores), so only the comparison means
anything.

| | first commit, ms | p50 | slowest | ready after |
|---|---|---|---|---|
| no rehearsal | 215, 213, 323 | 39, 39, 46 | 215, 213, 323 | 8 to 9 s |
| rehearsal | 24, 35, 43 | 30, 35, 29 | 66, 70, 53 | 17 to 23 s |

Those rehearsals made only 45 to 72 commits, so most of that gain is class loading and not compilation. What the rest of
the 1,500 commits add on a quiet machine is not measured.

**What went wrong.** The first version (4d85ba9) always rehearsed, for three seconds of commits plus however long its
controllers took to start and stop. On a starved machine that came to 34 s, during a cold start, while no controller was
serving. Now the limit covers all of it, and the controller goes on when it is reached. It rehearses only when the start
gate has found that the others run without it. Stopping also took 2.7 s per throw-away controller, two of them spent
waiting for an idle thread of the HTTP server, which we no longer do.

**After catching up, not during.** At first the two ran side by side. On a starved machine they then starved each other: a controller took 13 or 14 s
from its start gate's opening to being caught up, while its rehearsal made no commit at all. Until it has caught up the cluster can't afford another
failure, so since `b9b1ea9` that comes first. With the whole ten seconds after that, a starved `chaos` never found all controllers ready for its upgrade, so the time spent catching up
now counts towards the limit, up to a half.

**Cost.** A restart takes up to ten seconds longer, during which the controller already follows the log and votes, but
owns no shard.
