# Which thread forwards a frame
<!-- topic: Agents and switches -->

## The problem

Probes run beside the commits that are being timed, on the same cores, so what a hop costs is taken from
the controllers. A lost probe is a broken promise, so links are streams and not datagrams. And 2,400
switches have more links than a process has descriptors, so all links to one process share a connection.

## Options

`FabricBenchmark`: 600 full switches in four processes, 5,000 traced probes a second, five hops each, every
hop to another process. The machine was shared, at a load average of 43 on 32 cores in both runs.

| | cores used | µs a hop |
|---|---|---|
| Each switch's thread does all its work, and other threads serve the links (`d6c16c4`) | 1.28 | 51 |
| **One thread per process reads, forwards and writes. Control threads take turns with it, switch by switch** | 0.64 | 26 |

The first needs no lock, and we expected the tables to be the cost. They are 3 to 5 µs. Half of its time
was in the kernel, waking three threads for each hop.

One thread for everything was not built: a dump takes over 10 ms, and every frame of the process would
wait for it. With turns only that switch's frames wait, and the forwarding thread never blocks.

A link has no retry timer. The first frame that needs a connection opens it, and waits for it. With a
timer, frames sent between a peer's return and the next attempt would be lost with no fault to excuse them.

## What it costs

One thread gets one thread's share of a starved machine. At a load average near 70, five processes asked for
50,000 probes a second delivered 73% of them in 30 s. At 190 they delivered 7%, and reported another 37% as
`QUEUE_FULL`. At 300, sixteen processes asked for 20,000 a second delivered 8%. None was lost at 10,000 a
second with the first design, or at 5,000 with either. `--forwarding-threads` spreads a process's switches
over more threads.
