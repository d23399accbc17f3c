# Controllers use G1 and large pages
<!-- topic: Speed -->

**Problem.** At 500 commits a second the p99 of the controllers' upgrade was 10 s or more. [The trace](../runs/the-upgrade-at-500-a-second.md) showed deciding threads that ran or were ready for over 90% of the time before any controller had stopped.
Their profile was flat, and its top entries were first touches of memory: a hash table's node, a slice's header, and ZGC's barriers, which took 6%.

ZGC's heap is shared memory. Most kernels give that no large pages, and ZGC has no short pointers. It also goes through its whole soft limit before it uses any page again, so each restarted controller touched 2 GiB of fresh 4 KiB pages while it carried half of the load.
In those seconds the host took 2 to 6 cores from the virtual machine. With G1 it took at most 0.6, so we think that it was backing those pages. We did not test that.

| option | verdict |
|---|---|
| ZGC, as before | Pauses of microseconds, and the collapse |
| ZGC with large pages | Not tried. It needs a setting of the host's kernel, so the default would stay slow |
| Generational Shenandoah | Not tried again. [It filled the whole heap](collectors-and-pages.md), and some builds of Java lack it |
| G1 with large pages, and a goal of 25 ms for pauses | A p99 of 1.1 s against 37. The heap grew to 4.5 GiB |
| **The same, with early promotion and a smaller heap** | Chosen. A p99 of 1.7 s, and in that run about as much memory as with ZGC |

Each of these is one run. The trace has the rest of their figures.

## What it gains on a release day

A killed process keeps its sockets until the kernel has taken its memory apart, and nobody [stands for election](election-time-outs.md#a-dead-leader-needs-no-time-out) before that. Large pages make that quicker.

`28b61d04f` and `2889a4360` ran in turn on 32 AMD EPYC cores that ran nothing else, and every run kept every promise. The workload was `release` at a quarter of the size, with only the tenants that commit. It was cut to 105 s, with both upgrades and the kill but no pause.
The seeds were 92101 to 92103, and the scripts are in the commit "Keep the trial's scripts, and the slower dials that knocks have replaced". The first run waited 139 processor-seconds for its host, and the others 2 to 8.

| ms | ZGC | G1 |
|---|---|---|
| **p99 of all 2,100 commits** | **193, 118, 128** | **108, 108, 103** |
| The median of `wide` | 128, 93, 89 | 93, 88, 88 |
| The slowest commit after the leader's kill | 228, 338, 248 | 158, 202, 109 |
| That commit's wait for an owner | 165, 230, 172 | not kept, 61, 60 |
| A controller's memory, in MiB | 2,492, 2,567, 2,566 | 1,729, 1,813, 1,834 |

So the gain is in the faults, and a wide commit is no quicker. The later build had two more changes, which were not timed apart. It waits until a returned controller keeps up with its share.
And while a controller's port was closed, a process of many agents dialled it no oftener than one agent would. That second change is not in the product, since agents now knock before they dial. Its patch is beside the scripts.

## What it costs

**With 40 million rules a controller takes more memory.** In [two runs of `cloud`](../runs/where-the-time-goes.md) it took 4.0 and 4.8 GiB, where it had taken 3.3. The heap's limit is still 6 GiB.

**A controller now stops for every collection.** At 500 commits a second it did so about once a second, for 18 ms at the median and 66 at most. While loading the median was 33 ms, and the longest 216 ms, in the first seconds, when the compilers filled the machine.
A leader is replaced after 250 ms of silence, so a pause can cause a needless election. None did in these runs, nor in a lab on five starved cores, whose longest pause was 136 ms.
Loading those 27,373 tenants took 30 s in both runs, against 27 and 32 with ZGC.

`HeapTarget` raised ZGC's soft limit for a large fabric, and is gone. G1 sizes its heap by itself.
