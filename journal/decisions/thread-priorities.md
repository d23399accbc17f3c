# A controller's threads keep their usual priority
<!-- topic: Speed -->

**Problem.** In a full-size lab a deciding thread never runs for much over 40% of the time, while it is ready for the rest and five to nine cores are idle.
Linux weighs each session as one group, and shares that weight among the group's threads. A cold controller has about ten that want to run, and three of them are optimising compilers. So its deciding thread has a tenth of the weight of an agent process's.

## On the lab's machine

`3a4f412d9` and `b94bceb80` ran in turn on 32 AMD EPYC cores. The workload was 30 s of `cloud` at 300 commits a second on 2,400 switches, with only the tenants that commit, a killed leader and a backlog. The scripts are in `trial/` there.
Each line is **one run**, and kept every promise. The first run of each build was cut off before its report, and one of those had only the deciding thread at -10.

| niceness | waited for the host, s | a deciding thread was ready, seconds 5 to 11 | `small`, p50 | the backlog, p99, in ms |
|---|---|---|---|---|
| As shipped | 40 | 48% | 196 | 5,718 |
| As shipped | 17 | 47% | 288 | 4,629 |
| Deciding -10, network and log -5, compilers +5 | 74 | 35% | 392 | 5,111 |
| Deciding -5, compilers +10 | 0.4 | 25% | 73 | 2,700 |

The last line is much better, and also had the quietest host by far, so it proves little. At -10 the agents' port was starved instead.
**A higher priority is not built.** It needs a privilege, and a controller on a machine of its own would gain little from it.

## On two cores of its own

Lowering the compilers alone needs no privilege, and might help a small machine. `f596f588c` has it. One cold controller had two cores to itself, at 100 commits a second for 30 s on 24 switches, in turn. The rest of the machine was crowded.

| compilers' niceness | p50 / p99 in ms | the deciding thread ran; was ready | the compilers' cores in the last 10 s |
|---|---|---|---|
| 0 | 62 / 449, and 157 / 847 | 22%; 31%, and 23%; 55% | 0.13, 0.66 |
| +10 | 212 / 997, and 106 / 558 | 37%; 52%, and 31%; 35% | 0.52, 0.83 |

We expected the commits to get the compilers' time. They did, and needed it: the code stayed cold for longer, so the same commits took the deciding thread half as much CPU again. **It gained nothing, and was taken out.**

## What stands in the way

A start costs about a minute of the optimising compilers' CPU, whenever that is spent. On a crowded machine the rehearsal then makes 30 to 600 commits, and the first real ones are slow.
Only a successor that warms up beside the old controller, or compiled code that outlives a process, would take that out of an upgrade.
