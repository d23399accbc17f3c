# Where a commit spends its time
<!-- topic: Speed -->

## The problem

Three commits in a hundred are `wide`, so the p99 of `release` is roughly a slow `wide` commit, pushed up by every other commit
that a fault delays. CPU profiles were flat and said nothing of which step to attack. So one full-size `release` run (seed 9001, about
`31b9a7e`) printed a time stamp at each step of each commit. Compilers were using up to ten of the
machine's 32 cores meanwhile. Its p99 was 159 ms. Medians, in ms:

| step | `small` | `pinpoint` | `wide` |
|---|---|---|---|
| The client encodes it, and a controller parses and packs it | 1.0 | 1.0 | 12.4 |
| To the owner | 0.7 | 0.7 | 1.8 |
| Admission | 0.3 | 0.4 | 12.1 |
| Begin: appended and applied | 3.5 | 3.8 | 14.0 |
| Prepare | 2.3 | 2.5 | 41.9 |
| Commit: appended and applied | 3.0 | 3.3 | 9.8 |
| Flip | 2.0 | 15.4 | 17.7 |
| The answer | 1.1 | 1.3 | 1.5 |
| **All** | **15.4** | **31.5** | **120** |

Of the 70 slowest commits, 14 waited for the killed leader, 6 for the paused one, about 20 fell in planned handovers, and the rest
were `wide`.

## What that and the profiles showed, and what was done

- **A restarted controller said that it was ready before any agent had found it.** The upgrade went on to stop the next one, so
  all 60 shards landed on the third, and the leadership on a JVM that was still rehearsing: three epochs and an election in
  300 ms. `/readyz` now waits until the controller is fit to take shards. This was a bug in operation, and not only slow.
- **A dead leader was waited for like a silent one.** See [election time-outs](election-time-outs.md).
- **Re-reading the tables cost more than all the writes.** It was 59% of the agents' deciding threads, and most of their garbage:
  10,910 young collections of 3.6 ms in 300 s, so that some process was always about to stop, and a `wide` commit waits for the
  slowest. An agent now sums a fingerprint of each tenant's entries as the switch sent them, and decodes only the tenants whose
  sum it doesn't know. One sum for each thirty-second of a switch would have been simpler, but we estimate that over half of those
  are written to between two reads.
- **The start-up cache kept the agents' hottest code from the optimising compiler.** It is trained with the quick compiler only,
  and the JVM takes that as advice. With the advice off, 2,400 agents in ten processes used 0.6 cores on their deciding threads;
  before, a quarter as many used 1.4 for the same rate of re-reading, though on a busier machine.
- **The lab upgraded agents in the order of their names.** That put whole pods into one process, and kept every old process alive
  to the end, which took the lab to 33,278 MiB. It now goes host by host. This changes the test bed and not the system, so
  comparisons with earlier commits include it.
- Smaller: a flip is one flow-mod and a barrier, with no bundle; an order no longer wakes the link thread to ask for the next; a
  controller has up to 12 threads for agents' streams and not 4; and digests and room sums that nobody needs are skipped.

With all of these, [fewer flips](fewer-flips.md) and a quiet machine, the p99 was 90 ms, and the median `wide` commit 74.
[The benchmarks](../runs/benchmarks.md) set that against the baseline. The changes were not measured one by one.

## Wrong guesses

- That four network threads were what made two empty rounds to 500 switches take 66 ms. With twelve it was 62.
- That some hot spot was left in the write path. Under the quick compiler the largest item in an agent is the `write` system call,
  at 8%. Hand-written `equals` and cheaper upkeep of the ledger's sums might each have saved 5% of one thread, going by the profile, and were
  dropped as not worth their lines.
