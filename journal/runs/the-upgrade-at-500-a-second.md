# The controllers' upgrade at 500 commits a second

The question for a machine of its own was why the p99 is 10 s in that upgrade, and what a wide commit's two rounds are spent on. A crowded machine can't say.

```sh
./hitless lab generate peak --scale 1 --seconds 70 --seed 91003 --out w
scripts/record-run w run --probe-rate 1000 && scripts/explain-run run
```

The workload was cut to its first 90 s and to the 27,373 tenants that commit. Its only fault was the controllers' upgrade, from the 25th second. `trial/short-peak`, in the commit "Keep the trial's scripts, and the slower dials that knocks have replaced", cuts it in the same way, to 70 s.
Each column is **one run**, in this order, on one virtual machine of 32 AMD EPYC cores, with a sampling profiler attached. All three kept every promise. **They were not repeated in turn**, and none has [the lines for new calls](../decisions/new-calls-wait-apart.md).

| | 0.8.0, with ZGC | 0.8.0, with G1 and large pages | G1 with a smaller heap, and collections that wait |
|---|---|---|---|
| **Commits during the upgrade: p50 / p90 / p99 / slowest, in ms** | 3,641 / 21,264 / **36,730** / 50,410 | 282 / 689 / **1,113** / 2,108 | 256 / 667 / **1,717** / 3,499 |
| From the 10th to the 20th second, with no fault: p50 / p99 | 172 / 863 | 127 / 518 | 148 / 638 |
| A deciding thread then ran, and was ready without a core | 61%, and 29% | 52%, and 28% | 53%, and 29% |
| Attempts that were turned away | 40,596 | 0 | 0 |
| The upgrade took, in s | 95 | 87 | 85 |
| Cores of controllers; agents; switches; the lab | 9.7; 6.4; 3.9; 2.2 | 9.1; 7.0; 4.1; 1.7 | 9.1; 7.2; 4.2; 1.8 |
| Cores that the host took, in the worst 10 s | 5.8 | 0.3 | 0.6 |
| A controller's memory, in MiB | 3,329 | 4,975 | 3,479 |

**The must of 400 ms is missed,** and so is that of 150 ms with no fault.

## What it shows

- **The upgrade had no step of its own that was slow.** Three deciding threads were 90% occupied before it began. Two then did 456 of the 500 commits a second, so a backlog grew for as long as the upgrade lasted.
  After the second controller stopped, commits came too late and were sent again. The slowest spent 34 of their 36 s in the client.
- **The collector decided which side of the capacity two controllers were on.** See [the choice of G1](../decisions/g1-for-controllers.md). The host also took cores only in the run with ZGC, so some of that run's collapse may be the host's.
- **The rehearsal is not the cause,** since the runs with G1 have it too. It makes the upgrade longer, and on this full machine it made only 300 to 600 commits. No run was made without it.
- **Whether 0.8.0 was a regression is still not known.** 0.6.0 was not run with this driver.
- **What is left of the tail came at the handovers.** Within one second a controller went from no shards to 5, to 20, and to 30 as the next one stopped. Wide commits then queued for 2 s behind the tenants that it was taking up.
  A controller that has rehearsed is therefore now ready only once it has kept up with its share for a second, or after 6 s. **That was not measured at this rate.** At 20 commits a second it adds about 2 s to the upgrade.

An earlier machine, whose host took 7 to 10 cores, did only 304 commits a second with no fault. That run was stopped. There a rehearsal made 2 commits in 16 s.

## Collections that wait for the next wide commit, which are not in the product

A busy owner kept a wide tenant's old versions for up to 5 s longer, so that its next wide prepare could remove them. The code is `d6f2351d8`.
Writes fell from 22,400 a second to 18,100. But many of those had [shared a message](../decisions/writes-that-wait.md) already, so messages fell by only 9%. The agents' and the deciding threads' CPU fell by 2 to 3%, and the tail was no better.

## What stands in the way

1. **The deciding threads.** Applying records is half of their time, and the switches' sums are 20 of those 50 points. No other function is over 4%, so sums that the owner counts could gain a fifth at the very most. They are not built.
2. **A deciding thread waits for a core for 30% of the time, while ten cores are idle.** This kernel keeps threads on few virtual cores. Controllers with cores of their own were not tried.
3. **A wide commit's rounds are the agents' processor time.** In a `release` at a quarter of the size, a second with three wide commits cost the agents 4.4 s more, the switches 1.2 s and the controllers' ports 0.5 s.
   In an agent's profile, working out the flow entries is a fifth. The rest is gRPC, TLS, OpenFlow and system calls, in code that only the quick compiler has seen. The prepare took about 22 ms before the agents were replaced, and 33 afterwards.
4. **The lab asks whether commits have been collected 1,600 times a second,** which is three calls for each commit. It was left so.
