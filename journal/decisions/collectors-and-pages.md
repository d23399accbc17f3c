# Garbage collectors and large pages
<!-- topic: Speed -->

## The problem

Profiles of a full-size `burst` had no hot spot. Their top entries were the first touches of things: a hash table's node, a row of a flow
table, the elements of a binary search. So the time goes on waiting for memory, and in a virtual machine much of that is translating addresses.
A chain of random reads through 512 MiB took 257 to 275 ns a step, and 158 to 179 with `-XX:+UseTransparentHugePages`.

Agents and switches use the serial collector, which can have large pages wherever the kernel allows them on request, as most do. Controllers use
ZGC, which needs them for shared memory, and that is usually off. Generational Shenandoah is also concurrent, can have them, and compresses
its pointers.

## Measured

`burst` at full size, seed 9101, on the 32-core Xeon machine, **one run each**, with builds running on up to six other cores. CPU is in cores,
over some seconds of the first round. The first column is also without the [window](wide-waves.md), and its lab had a smaller heap.

| | small pages, ZGC (`7d940a1`) | large pages for agents and switches, ZGC | the same, with Shenandoah and large pages for controllers (`52f167c`) |
|---|---|---|---|
| Switches' CPU, without their compilers | 6.1 | 5.4 | 5.3 |
| Agents' CPU | 6.3 | 5.9 | 5.7 |
| Controllers' CPU | 7.9 | 7.3 | 7.1 |
| `small` in the first round, p50; p99, ms | 209; 1,213 | 67; 633 | 77; 788 |
| The round with the kill, p99; slowest | 12,946; 18,175 | 1,147; 1,655 | 507; 890 |
| One controller at its largest, MiB | 4,017 | 4,036 | **4,279** |
| Longest pause of a controller, ms | | | 28 |

## The choice

**Large pages for agents and switches, and ZGC for controllers** (`df5adea`). Shenandoah was better across the kill and worse before it, and single
runs differ by that much anyway. But it filled the whole heap whatever `SoftMaxHeapSize` said, which took a controller past 4 GiB, and it had nine
pauses of over 8 ms. With a smaller heap it may yet win; that wasn't tried. G1 wasn't tried either. ZGC's heap was then cut from 3,072 to 2,816 MiB,
for slack.

Large pages cost memory where processes are small: a host with 80 switches and 80 agents, each a process, went from 12 to 13.7 GiB.

We expected a third of the CPU from a third of the memory's latency, and got a tenth. A quarter to a third of these processes' time is in the kernel.
