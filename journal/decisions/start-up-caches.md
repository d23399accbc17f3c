# Every process starts from a cache of its classes
<!-- topic: Speed -->

**Problem.** Seeds 41005 and 45021 of [the check under load](../runs/check-of-0.3.0.md) dropped probes, because the agents of rebooted switches took 4 to 6 s to start
([U7](../bugs/slow-reboots.md)). A controller's start took 20 s of CPU, and 78 with its [rehearsal](warm-up.md), which starved those agents further.

## Options

These are two or three starts each, until the agent serves or the controller is ready, in a lab of six switches on eight shared cores. The load average was 55 to 110, so only CPU is given, in seconds.

| | agent | controller | to make it |
|---|---|---|---|
| No cache | 2.3 to 3.1 | 20 to 25 | |
| `-XX:AOTCache`, from a training run | 1.5 to 1.7 | 16 to 18 | A running cluster, on every host |
| A list of classes, from a JVM that still ran | 1.7 to 2.3 | 15 to 16 | 7 and 21 s |
| **A list from a JVM that had ended, with `-XX:+AOTClassLinking`** | **1.3 to 1.4** | **11 to 15** | 7 and 17 s |
| The same without linking | 1.5 to 1.7 | | |

We expected the trained cache to win, since only it has profiles. It didn't. And we nearly dropped the lists after the third row: a JVM writes its resolved constants and lambdas only as it exits.

A cache fits one build of Java, so the archive can't ship one. It ships the lists (0.6 MB), which `scripts/record-classes` writes. Making a cache from a list runs none of our code and opens no port, so a switch can do it.
A list that is old only leaves some classes out. Agents, switches and commands share one cache.

- The launcher names a cache after the sizes and times of the jars and of Java, so a stale one is never offered. A missing one is made in the background, if the user may write beside the jars. A cache is code, so it lives nowhere else.
- `-XX:+VerifySharedSpaces` has the JVM check it. Its cost was lost in the noise. `ReleaseIT` starts with caches that are missing, damaged, cut short, stale and made for other flags.
- `-XX:CICompilerCount=2` took a controller's start from 15 s of CPU to 11.7. The compilers are still about half of it.
- An agent's warm-up took a seventh of its start. It now runs only when the agent succeeds a live one, where it is worth 100 ms of the gap and nobody waits for it.
- gRPC's reflection generated JSON marshallers, which took a fifth of the main thread. It now serves only the binary forms. The API's warm-up runs beside the log's start.

**What gained nothing:** compiling ten times later (1.45 s), no large pages, and not relocating the cache. With no compiler at all an agent takes 3.5 s.
**What is left** of an agent's start is the quick compiler (a third), the first ECDSA signature in the interpreter, and picocli, whose Java 5 classes can't be cached.

## Late answers were a queue in the sockets

With the caches, 41005 still had 19 late answers. A controller that was 20 s old had been paused for 10 s, and then ran a tenth of the time under a flood. It first shook hands with the
whole crowd that had dialled meanwhile, and so got all their calls at once. We had blamed the calls' own threads, but a profile of such a flood showed the four network threads as the busiest.
No timer helps a call that has not been read.

`HandshakePacer` lets each network thread begin one handshake in each of its turns. So a busy controller finishes what it has let in, newcomers wait where they are still free to dial another, and one that has given up costs nothing.
Calls on connections that are open already are not held back, so a controller that is starved enough is still late, and U8 stays listed.

## Runs

Each had eight cores, which it shared with builds and other labs.

| seed | with | load | result |
|---|---|---|---|
| 41005 | The caches | 44 to 47 | **Failed**: 19 late answers. No probe was dropped, and the slowest rebuild took 1.8 s |
| 45021 | The caches | 44 to 50 | Passed. The slowest rebuild took 4.0 s |
| 1, only `starve`, for the profile | The caches | 50 | **Failed**: 72 late answers, under two starvations at once |
| 41005 | And the pacer | 51 | Passed. It excused 26,549 probes, against 9,776 in the first run, and timed no rebuild |
