# A new agent's first writes
<!-- topic: Speed -->

**Problem.** While agents are upgraded, a wide commit nearly always meets a new one. We logged what new agents loaded, compiled and collected, in labs on four crowded cores.

| found | change | gain by itself |
|---|---|---|
| **Every new process stopped for a full collection**, 2 to 6 s after it had taken over. With only the quick compiler the JVM reserves 48 MB for code, and collects when 15% of that is newly filled | `SweeperThreshold=80` | That pause is gone. It had taken 74 to 259 ms there, with nearly empty tables |
| The lab spared its agents a second such collection, for loaded classes, with a flag that real agents lacked | `MetaspaceSize=64m` is shipped | Not measured |
| A method was compiled after 256 calls. The warm-up made 198 writes, so it compiled nothing that runs once for a write. Nor did it flip, or keep any rule | A method is compiled after 32 calls | See below |
| | The warm-up prepares, flips and collects, with six rules | Not measured |
| The list for the start-up cache was old, and came from labs without wide commits. An agent loaded about 1,000 classes from its jars, 100 of them during its first takeovers | `scripts/record-classes` also runs a lab of 120 switches | Not measured |
| Young collections copied the same survivors up to fifteen times | They are promoted after one, as in a lab's large processes | [Measured earlier](a-wide-commit-step-by-step.md): pauses of 11 ms against 18 |

Three processes of 40 agents took over, and then met four wide commits in 2 s, three times. There was one run of each, and the second row has only the first change and the lower thresholds.

| | the agents' threads, ms of CPU | the median commit, ms | all CPU until then, s |
|---|---|---|---|
| Before | 1,106, 824, 789 | 248, 170, 133 | 25.0 |
| After | 974, 578, 573 | 275, 82, 80 | 25.8 |

**So the very first writes are no quicker,** and the later ones are quick sooner. Compiling sooner costs 3% more CPU, which the fresh list should more than save. That sum was not measured.

The warm-up still has no real stream or switch, so the code of TLS, gRPC and the OpenFlow connection is warmed only by the takeover itself. The handover's own steps are unchanged.
In [the runs on full cores](rehearsing-while-spared.md), the agents' upgrade overlapped the new build's last rehearsal, so they say nothing about these changes.
