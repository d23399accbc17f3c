# How the lab injects faults and starts processes
<!-- topic: Testing -->

All figures here were taken on a 32-core machine that others had loaded to between 100 and 250. So they are CPU time and
memory, which load hardly changes, and no latency was used to decide anything.

## Cutting connections without root

`isolateController`, `cutControl` and `slowControl` must be real for the processes, and the lab must run unprivileged.

| option | why not, or why |
|---|---|
| Network namespaces, `iptables`, `tc` | Need root |
| A flag in controllers and agents that drops traffic | Ships a way to break the system, and skips the real time-outs and reconnects |
| A relay on every connection | Two more hops and the lab's own pauses in every measured commit |
| **A relay only on the paths that the workload's faults name** | Chosen. `steady` and `release` have none. Switches that the same faults name share a relay |

Only the last was built. A cut holds data and the close back instead of resetting, because a reset tells the peer at once
and makes failover look faster than it is. Controllers dial a peer at one address, so its relay finds out who called by
looking the socket up in `/proc`.

## Starting hundreds of JVMs

An upgrade starts a JVM for each batch of agents while commits are timed, and a process per switch makes 96 JVMs of 48
switches. Medians of ten processes, from their start until all agents had taken over their empty switches, one run each:

| | agent: CPU s, private MiB | switch: CPU s, private MiB |
|---|---|---|
| No cache | 2.55, 95 | 1.16, 70 |
| Ahead-of-time cache | 1.70, 103 | 0.85, 69 |
| **The cache, mapped at its own address** | 1.53, 83 | 0.69, 57 |

The wrong guess was that the cache would be shared between processes as it comes. It is mapped at a random address and then
patched, so each process gets a copy, and an agent grew. Training takes a tiny lab of its own, once for each build, so it
is on only above 30 switches. Its effect on a controller's start, and on latency, wasn't measured.

## No process left behind

A shutdown hook covers Ctrl-C and a failed start, but not `kill -9` of the lab, so the processes of `lab run` are also tied
to it by the kernel (`setpriv --pdeathsig`). Each pid is kept with its start time, since outside tools kill processes and
numbers are reused. Ports come from below the kernel's own range, in claimed blocks: a port that the kernel picked could go
to any outgoing connection while its controller is down for a restart.

## What the first `chaos` run at scale 0.02 showed

Three of 2.4 million probes were counted as dropped. They had spent 1.2 s in starved switches and then met a link that had
been cut 0.16 s before, on their own path. The checker took no fault for the cause if it began over a second after a probe
was sent, which is right for a probe that is never heard of again, and wrong for one whose loss a switch reports with its
time. It now uses that time. The same history, checked again, has no drop.

The run also had 69 wrong refusals. Starved controllers took 30 s and more to restart, so faults that were meant to follow
one another overlapped and took the majority away for over a minute. Generated controller faults now wait for recovery.
