# What limits `peak`, and what was taken off the deciding thread
<!-- topic: Speed -->

## The problem

[The first full-size `peak`](../runs/first-full-size-peak.md) did about 210 of its 500 commits a second. Whole labs are too noisy on a shared machine to show what one change gains.
So `WorkloadBenchmark` plays a workload through real cores and real stores, on a stepped clock and with no network. Its counts are exact. Its times vary by about 15%.

## The changes

The first 15,000 commits of `lab generate peak --scale 1 --seed 9101`, on two controllers, with only the tenants that commit loaded. Figures are for one commit of the second half, and for both controllers together.
Each row has the changes above it, and is one run on crowded cores.

| | applying, µs | owning, µs | workers, µs | writes | link questions | messages to agents |
|---|---|---|---|---|---|---|
| Before | 1,647 | 1,660 | 925 | 45.6 | 69.1 | 64.9 |
| The store is written behind | 1,158 | 1,449 | 771 | 45.6 | 69.1 | 64.9 |
| Fewer drains, and less memory read for each switch | 1,197 | 1,219 | 184 | 56.1 | 4.1 | 55.6 |
| A due version waits for those that are due within 2 s | 1,162 | 1,169 | 247 | 50.7 | 5.5 | 51.2 |
| Less inlining | 1,142 | 1,128 | 225 | 50.7 | 5.5 | 51.2 |
| A wide record's switches are shared among threads (since removed), and a wide policy finds them by hashing | 1,022 | 1,159 | 256 | 50.7 | 5.5 | 51.2 |
| [Writes that wait](writes-that-wait.md) | 1,167 | 1,566 | 167 | 49.0 | 4.1 | 37.3 |

**The store is written behind.** Another thread takes the ended batches 50 ms later, and encodes headers and slices only then. So a key that several records write is encoded once. It uses 8% of what the benchmark's main thread does.
[An earlier attempt](cheaper-applying.md) moved only large batches, and no encoding. A checkpoint first writes what is waiting, so a backup still holds every applied record.

**Orders are sent by a thread of their own.** The benchmark has no streams. In the full-size run, encoding orders was 7% of the deciding thread's Java, and waking the streams' threads 30% of its native time.

**Fewer drains.** `peak` has 40 wide tenants, and each makes nine versions in a grace period. Eight began a drain, so link questions ran at their cap all the time, though nothing waited for them.
A drain now begins at twenty, or at eight within 2.5 s. The writes rose, since a drain had collected eight versions at once.

**Old entries stay as they are.** An entry matches when the bits of the generations that lack it are clear. So each new generation, and each that went, rewrote every entry of every old one.
With nine generations of ten rules that is about 340 flow-mods for a commit on each switch, by our count. An entry that the newest generation lacks is now hidden from the unused bits too, and the commit takes 63, which `SliceFlowsTest` asserts.
Slices with one or two generations keep their entries. Seed 7119 found a bug in the first version: just after the raise to level 6, a flip noted the new form without writing it, and a later generation saw a deleted rule.
Writing it then **failed** `RollingUpgradeIT`, in which 132 rules were rewritten though their tenants had no commit. The form now changes only when a generation comes or goes.

**Suspect switches are indexed by shard.** Searching them was 10% of the deciding thread after each epoch. The benchmark has no faults, so the gain was not measured by itself.

**Blocks of 4 KiB.** Reading a tenant that is not cached unpacks a block of each of RocksDB's files. With nine files of made-up slices that took 122 µs with blocks of 16 KiB, and takes 67. A single key went from 14 µs to 7.5. The files are 8% larger.

**Less inlining.** In a small lab, the optimising compiler was still the controllers' largest user of CPU two minutes after their start, and `peak` restarts every process. With smaller limits on inlining it took 12 s in the benchmark where it had taken 30, and the warm code was no slower.

**The wide waves' window** held two waves, and widened only while no event had waited 10 ms, which a wide wave causes by itself. At 500 commits a second wide commits queued for 2.1 s, and small ones for 21 ms. It now widens threefold regardless.
Starting it that wide let a greedy tenant ahead of the others in seed 7855.

## On 32 cores

One run each of `aae30065`, which lacks the waiting writes and the wider window. Both kept every promise, and moved no shard.

| | |
|---|---|
| `steady --scale 1 --seed 9301 --seconds 60 --rate 500`, only the tenants that commit, 20,000 probes a second | 488 done each second. p50 800 ms, p99 6.6 s |
| Its cores | Agents 7.2, switches 7.5, controllers 7.7, the lab 3.0. The three deciding threads took 1.4, and forwarding 4.4 |
| `ramp --scale 0.1 --seed 9302 --seconds 10 --rate 4000` | p99 96 ms at 1,500 a second, and 398 ms at 2,000. 2,557 were done of 3,000, and 2,030 of 4,000, where the lab gave up |

So at 500 the machine was full. Events still waited about 100 ms for the deciding threads, though each ran for under half of the time. In `ramp` they ran for 70%, with cores to spare. The same `steady` without the limits on inlining **failed**, at 268 a second, but it waited 719 processor-seconds for its host, against 54.

## At full size

`peak --scale 1 --seed 9304 --seconds 200`, once, with 20,000 probes a second. The build was `23ffcafb` merged with `0666309a`, and the controllers' soft heap limit was 1,200 MiB. It kept every promise, refused nothing and rewrote no rule. **It missed every target for speed.**

| | measured | must |
|---|---|---|
| Done each second | 228. The lab gave up with 20,000 unanswered, and sent 36,209 of 110,500 | 500 |
| Loading | 183 s, on 25 cores | 80 s |
| A controller's memory | 2,565 MiB | 2,048 |
| The collectors' share of the controllers' CPU, in loading and afterwards | 19%; 26% | 10% |
| Upgrading all agents; all controllers | 136 s; 84 s | 120; 30 |

The machine was full throughout. The agents are upgraded from 15 s on, and their compilers alone took 1.8 cores. No shard moved when the leader was to be isolated. In a small overloaded lab that fault hit the leader before, which had been paused and owned nothing. The lab gave each question about the leader 150 ms, and took the last answer, so probably it did so here too. Its polls now get 5 s, which makes the fault harder, and the same small run then hit the real leader and kept every promise.

**Memory follows the soft limit, and not what is held.** A controller of a small lab had 131 MB live and 2,422 MiB resident. At the shipped 2 GiB the `steady` run above took 2,835 MiB, and its collectors about 9%. At 1,200 MiB they took too much, so the limit stays. What is live at full size under load was not counted.

**The roofline.** This lab gets about 26 cores of the 32. Loading a tenant takes 25 ms of them: agents 6.4, switches 5.2, controllers 9.5, and the lab itself 4.4. To load in 80 s that must fall to 11.5.
If orders were gathered so well that messages cost nothing, we estimate a third would go. So that was not built.
A replica applies every record, and that is half of a deciding thread's work among three controllers. So by the benchmark's figures six would do 1.3 times what three do, where the target is 1.5. [On separate machines](ten-times-the-fabric.md), one short step of small commits each gave 1.51.

## Tried and dropped

**Sharing a wide record's switches among threads** is at `23ffcafb`. The deciding thread forked its work for each switch, and waited for the parts. Both runs on 32 cores had it, and in both those threads were mostly not running while events waited for them.
A loop of 1 ms of such work and 1.4 ms of other work then showed a likely reason. Beside 14 busy threads on four cores, it made 487 rounds with the fork and 559 without, and ran for 51% of the time against 76%. With no such threads it made 655 against 705.
These are means of three turns of 1.7 s. A part that has lost its processor holds up the whole thread. The full-size runs were not repeated without it.

Counting the sums on a thread of their own was reasoned and not built. Every begin reads the room, so it would need an upper bound on what is still to be counted, and every replica must decide alike.

G1 with large pages and compressed pointers was 2% slower in the first half of the benchmark and 17% faster in the second, which is within the noise. On four crowded cores its pauses had a median of 36 ms.

## A seed that still fails

Seed 7358 breaks `FOREIGN_WRITE_MENDED`, and did so before this work. By its timeline, saved flows put back a link's open entry and the link is then proved, so the agent wants that entry and never rewrites it.
`DriftWatch.proven` excuses only the two entries that close a link. So the judge is probably wrong, but nobody has confirmed that, and it is unchanged.
