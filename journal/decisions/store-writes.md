# Who writes to RocksDB, and how often it compacts
<!-- topic: Speed -->

## The problem

Capacity and `burst` miss their goals. In a profile of a ramp at 2% of the size, the deciding thread spent 15% of its time handing each
log entry's writes to RocksDB. In one of `burst` at full size, compaction was over a tenth of a controller's CPU. We took the deciding
thread for the bottleneck, since every controller applies every record on it.

## A writer of its own

In `9595007` the deciding thread only notes its writes, where readers see them. Every 20 ms another thread hands RocksDB all finished
batches as one, and a checkpoint does the same first. `ramp` at full size, seed 9502, on the quiet Xeon machine, **one run each**, in this order:

| | p99 at 1,500/s | 2,000/s | 3,000/s | cores at 3,000/s: the three deciding threads | the writers | all of the controllers | the whole lab |
|---|---|---|---|---|---|---|---|
| On the deciding thread (`d3c850e`) | 57 | 116 | 1,486 | 2.28 | | 9.04 | 22.8 |
| Behind it, and with the compaction below | 59 | 88 | 1,238 | 2.15 | 0.31 | 9.15 | 23.2 |

An earlier run of the second had tests running beside it, and 144 and 11,638 ms. `d3c850e` itself had once reached 76 and 219, so runs
differ by far more than the two designs do.

**Removed again** (`c171da5`). It took 6% off the deciding threads and saved no CPU, for a further thread and queue on the way to the disk.

## The wrong guess

The deciding threads are probably not what gives out, at least on one machine. At 3,000 commits a second they are on average three quarters busy, and they are a
tenth of the lab's CPU. Agents take 5.6 cores, switches 5.0, the lab 3.1, and the controllers' streams to the agents about 2; all of them together
switch threads 320,000 times a second. That is 7.6 ms of CPU for each commit, the probes included, and spread so evenly that no one change would double the capacity.

## Compacting less often

Tenants' names are spread over all keys, so each compaction of the newest files rewrites the whole next level. It now waits for 12 files and not 4
(`7ab4459`). Over 20 s of a full-size `burst`, compaction took 0.41 cores (in a build that also had the writer) against 0.77, and 0.87 and 0.81 in earlier runs. No gain in latency was shown.
A lookup may have to ask eight more Bloom filters, and the disk holds up to eight more files of one write buffer each. **Kept.**

Running compaction at the lowest priority was not tried: on a starved machine it would fall behind until the ledger had to wait for it.
