# Controllers use G1 and large pages
<!-- topic: Speed -->

**Problem.** At 500 commits a second the p99 of the controllers' upgrade was 10 s or more. [The trace](../runs/the-upgrade-at-500-a-second.md) showed deciding threads that ran or were ready for over 90% of the time before any controller had stopped.
Their profile was flat, and its top entries were first touches of memory: a hash table's node, a slice's header, and ZGC's barriers, which took 6%.

ZGC's heap is shared memory. Most kernels give that no large pages, and ZGC has no short pointers. It also goes through its whole soft limit before it uses any page again, so each restarted controller touched 2 GiB of fresh 4 KiB pages while it carried half of the load.
In those seconds the host took 2 to 6 cores from the virtual machine. With G1 it took at most 0.3, so we think that it was backing those pages.

| option | verdict |
|---|---|
| ZGC, as before | Pauses of microseconds, and the collapse |
| ZGC with large pages | Not tried. It needs a setting of the host's kernel, so the default would stay slow |
| Generational Shenandoah | Not tried again. [It filled the whole heap](collectors-and-pages.md), and some builds of Java lack it |
| G1 with large pages, and a goal of 25 ms for pauses | A p99 of 1.1 s against 37. The heap grew to 4.5 GiB |
| **The same, with early promotion and a smaller heap** | Chosen. A p99 of 1.7 s, and as much memory as with ZGC |

Each of these is one run. The trace has the rest of their figures.

## What it costs

**A controller now stops for every collection.** At 500 commits a second it did so about once a second, for 18 ms at the median and 66 at most. While loading the median was 33 ms, and the longest 216 ms, in the first seconds, when the compilers filled the machine.
A leader is replaced after 250 ms of silence, so a pause can cause a needless election. None did in these runs, nor in a lab on five starved cores, whose longest pause was 136 ms.
Loading those 27,373 tenants took 30 s in both runs, against 27 and 32 with ZGC.

`HeapTarget` raised ZGC's soft limit for a large fabric, and is gone. G1 sizes its heap by itself. It has not been run at 24,000 switches.
