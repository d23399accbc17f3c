# A wide commit, step by step
<!-- topic: Speed -->

## The problem

[The last look](timeline-of-a-wide-commit.md) had only the phases' totals, and its many small savings gave little. So we put time marks into a scratch copy of every process, and lined them up on the machine's one monotonic clock.
The scripts are in `trial/` at `10315167`.

`lab generate steady --scale 1 --rate 20 --seconds 25 --seed 8802`, with only the tenants that commit and 20,000 probes a second, on 32 AMD EPYC cores. **Their host was busy**: this run waited 219 processor-seconds for it, and was the best of six.
Medians of 19 wide commits, in ms from the call. Four figures are the first switch, the median, the 90th in a hundred, and the last.

| step | ms |
|---|---|
| Encoded; at the controller; parsed; packed | 2; 6; 14; 25 |
| Drafted; begin proposed; committed; applied | 37; 39; 58; 65 |
| Prepares sent | 72, 75, 93, 94 |
| At the agent | 72, 93, 105, 123 |
| Confirmed by the switch | 73, 95, 108, 129 |
| Commit proposed; committed; applied | 130; 144; 149 |
| Flips sent | 156, 158, 160, 160 |
| Confirmed by the switch | 157, 164, 172, 178 |
| Third record proposed; answer | 181; 204 |

What that showed:

- **An agent and its switch take 1 to 3 ms for a prepare.** The built-in switch applies the bundle in 0.07 ms. The round is long because its messages wait: for a processor, and for collectors.
- The ten processes of agents stopped 1.9 times a second in all, for 21 ms each. A wide commit makes the garbage that starts such a pause, and then waits for it.
- With no commit under way the lab keeps 15 of the 32 cores busy. Forwarding takes 4.8, largely to wake up for single frames. The compilers take 2.2.
- Nearly half of a follower's append is [hearing that it is committed](early-commits.md).

## The changes

**Loops are compiled sooner.** The JVM compiles a method after 100 calls at the earliest, or in the middle of a loop after 60,000 turns. A loop over 500 switches, in a method that each wide commit calls once, is therefore interpreted for
the first hundred wide commits of that owner. That is the whole of a release day. `CommitBenchmark 500 40 500 10 2 12` has the seventh to twelfth commit of a fresh JVM. These are the ms of all three controllers from begin to flip. The runs of a column were side by side, on crowded cores.

| options | | | | |
|---|---|---|---|---|
| As they were | 53 | 66 | 70 | 73 |
| Loops after 400 turns | | 56 | 73 | 60 |
| **The same, and methods after 16 calls** | 39 | 56 | 55 | 47 |
| Only the quick compiler | 53 | | | |

**Reading and drafting use several cores** (`Parallel`). A binary commit of 32 kB to 1 MB is cut at its rules, and the pieces are checked and parsed side by side. So are reading the rules, sorting them, the fingerprint, the difference and the examination.
Larger changes stay on one thread, where the limits on a token's share hold. Unlike packed rules from the client, this serves every client.

**A busy built-in switch forwards in batches** (`PassPacer`). Above 2,000 frames a second, its thread begins a pass each millisecond. Probes are then longer on their way, which makes the check no weaker.

**A few watches look every 10 ms**, and a hundred or more every 100 ms as before.

## What failed

The other five runs each changed one thing: the quick compiler only, G1 with large pages, 50 s of warm-up, 500 probes a second, and lower thresholds for both compilers. They waited 460 to 900 s for the host, and their median wide commits took 280 to 530 ms. They say nothing of those options.
