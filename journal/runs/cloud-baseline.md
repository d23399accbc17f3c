# The baseline of `cloud`: release 0.6.0

The lab and the workload are those of `23221d09`. The controllers, agents and switches are those of `6bacc579`, started with `--class-path`.
The machine had 32 AMD EPYC cores and ran nothing else, and its host took away 0.01 cores. The controllers had no cores of their own.

```sh
./hitless lab generate cloud --scale 1 --seed 70101 --out w
./hitless lab run --workload w --report report.json --class-path "$(scripts/build-commit 6bacc579)/cli/target/lib/*"
```

| seed | 70101 | 70102 | 70103 |
|---|---|---|---|
| Commits refused, of 61,000 | 1,095 | 1,063 | 1,195 |
| Of those, wrongly | 849 | 786 | 979 |
| Refused beside a dark switch | 527 of 1,779 | 518 of 2,248 | 549 of 1,846 |
| Refused beside one that fails just then, with 30 s to do it in | 310 of 4,067 | 267 of 4,012 | 428 of 4,566 |
| Refused beside a mute one | 246 of 541 | 277 of 830 | 216 of 605 |
| Refused with no faulty switch, all of class `machine` | 12 | 1 | 2 |
| Commits that need no faulty switch: p50; p99, in ms | 207; 8,958 | 136; 4,903 | 148; 6,530 |
| Their p99 during the controllers' upgrade | 3,441 | 2,508 | 2,334 |
| During the agents' upgrade, which overlaps the kill and the pause | 10,285 | 5,088 | 8,073 |
| The backlog: p50; slowest | 3,813; 5,886 | 4,294; 5,855 | 4,319; 6,605 |
| The 1,000 machines of one tenant: p50; slowest | 1,712; 4,068 | 327; 1,218 | 842; 2,044 |
| `small` beside a dark switch, until answered: p99 | 267 s | 269 s | 275 s |
| Loading | 182 s | 170 s | 168 s |
| A controller's memory | 3,333 MiB | 3,334 MiB | 3,343 MiB |
| Busy cores | 24.9 | 24.4 | 24.6 |
| Probes counted as dropped, of 8.5 million | 3,793 | 0 | 2,956 |
| Counted as `outOfOrder` | 18 | 0 | 0 |

**None of the three runs has a verdict.** In each, the lab heard nothing from some switches' processes for over 5 s, the longest time between 305 and 311 s. That is just after the last commit,
when every faulty switch comes back at once. The dropped probes that we read were lost without a trace. We did not keep the findings behind the 18 counts of `outOfOrder`.

A commit beside a dark edge is in force only when that edge returns at the end of the run, which is why its answer takes minutes.

At full size nearly every wide tenant has a faulty switch: only 4 to 9 of about 600 wide commits had none.

## Why the lab went blind

The machine is full at the end of a run, with 100 to 200 runnable threads. Linux's autogroups share the processors among sessions, and each process of a lab has its own.
An upgrade of the agents leaves about fifty more, so the lab is one of some sixty equals. We timed each question for the time on its way to a switches' process and back,
in a run of 140 s with the code that became 0.7.0. After the last commit the way there took up to 0.9 s, and the way back grew to 2.6 s, where we stopped the run. The lab used only 2 to 3 cores meanwhile,
and its threads waited for each other's locks on the history. Memory was not the cause: the lab's heap was at 7% with no stall, and no switches' process had a full collection.

In a lab of 1,000 switches or more, the controllers and agents now run at a lower priority than the lab and the switches. No limit and no excuse has changed.
One full run of seed 70101 with `6bacc579` then **had a verdict, and failed**. In the half minute after the last commit, neither way took more than 39 ms.

| | before | with the priorities |
|---|---|---|
| Wrongly refused | 849 | 861 |
| Dropped probes | 3,793 | 1,011 of 9.7 million |
| `outOfOrder` | 18 | 13 |
| Commits that need no faulty switch: p50; p99, in ms | 207; 8,958 | 929; 22,262 |
| Loading | 182 s | 222 s |

**Times from before and after this change can't be compared.** The controllers and agents now get only what the switches and the lab leave, and the two runs were on different hosts.

We read four of the dropped probes. All have a trace, and met a leaf that had no entries for their tenant, at about 285 to 290 s. A dozen rebooted leaves came back at 280 s. That looks like a refill
that took longer than the 5 s for which it is excused, on a starved machine. We did not check those leaves against the list of faults.

The ten findings of `outOfOrder` that were kept are all of the check "edge order", and none is about the order of commits. We read four, of two tenants. One tenant's were at `leaf-352`, whose probe "needs version 3"
was sent a second before that leaf was still turning away other tenants' probes. Our explanation is that an empty leaf admits nothing, which looks like a version in which the machine has left,
and that the refill then brings the version before it. If so, these are late refills too, and no edge went back. **That is not proved**, since the history was not kept.

**The priorities were taken out again for 0.8.0.** The targets ask that the processes run as they ship, and the lower priority more than doubled the p99 that the lab is there to measure.
What filled the machine at the end of a run was the product's own backlog, so that is what has to shrink.
