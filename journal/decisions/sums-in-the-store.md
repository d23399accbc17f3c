# A start reads sums, and no policy
<!-- topic: The ledger -->

**The problem.** A controller read all 40 million rules at every start, and counted them again. That took 11 s, and they stayed on the heap, where they took 1.2 GiB. A commit needs only its own tenant's policy, and what all tenants add up to on each switch.

**The choice.** The sums are in the store: for each switch its tables' use, the owner of each attachment, the rules by output port, and each tenant's digest; and each token's use. A start reads those, and the tenants that are unfinished.
Any other tenant is read when it is asked for, and 160 MiB of them stay in a cache. Lists of tenants come from stored summaries.

## How to store sums that every record changes

A wide commit changes the sums of 500 switches three times.

| option | verdict |
|---|---|
| A put for each changed switch | 1,500 more puts for a wide commit, or an estimated 4 ms |
| Write all sums when a checkpoint is cut | They take 30 MiB, and at the peak a checkpoint is cut every few seconds. Another thread cuts it, at a record that nobody knows beforehand |
| Keep attachments and tenants by switch only in RocksDB | Three million more keys, and a read for each attachment in each commit |
| **One list of new values for each record, and maps stored whole in turn** | Chosen: `StoredSums`. Two bytes are stored whole for each byte of a list, so the lists take half as much as the maps |

Only the last was built.

**No format level is needed.** The index only repeats what the tenants' keys say, so each replica may make its own. A byte after the newest mark says that it is current. Older releases rewrite that mark with every record, without the byte, and ignore the index.
So a store that an older release has touched, or sent as a snapshot, is counted afresh once. At full size that took 16 s of CPU under a profiler, where every start used to take 10. The member [votes meanwhile](voting-while-loading.md).

**Each tenant's digest on each switch stays in memory,** though that is most of the 30 MiB. A takeover under load lists every shard that differs, and would otherwise read each of its tenants on the deciding thread.

**A policy that somebody still holds is not read again.** A draft is valid while the tenant has the very same policy object. If the cache dropped the tenant during a long job, the job could be done again for ever. The cache keeps weak references for that.

**A start no longer mends a wrong sum.** Only a bug can make one. So once a day a thread counts everything in a copy of the snapshot. A difference raises an alarm, and has the next start count afresh. It doesn't stop the controller, since all would have the same bug.

## What it gains and costs

The records of a full-size workload (`steady`, seed 4101) were replayed into one ledger with RocksDB and no network. Each figure is one run, on 8 cores of a busy machine.

| | before | with this change alone |
|---|---|---|
| Opening the ledger in a new JVM | 10.9 s | 0.96 s |
| Heap after that | 1,254 MiB | 108 MiB |
| A tenant that is not in the cache, p50; p99 | | 0.16; 0.5 ms |
| The same for a wide one | | 4.7; 8.0 ms |
| CPU to apply the loading of one tenant | 246 µs | 333 µs |
| A `small` commit, with its tenant mostly not in the cache; a `wide` one | 183 µs; 11.5 ms | 257 µs; 11.7 ms |

The second run had a profiler on.

**The heap's soft limit was first set too low.** We guessed 1,200 MiB from the ledger's own size. Two full-size labs on 32 cores then had up to 1,064 and 1,022 MiB in use after a major collection, and a controller took 2.1 to 2.25 GiB.
Neither finished loading in the time allowed: they had 65,000 and 107,000 tenants after about four minutes, where 0.2.0 loads all in three. Their host was overloaded, and the cores waited for it for 3,182 and 1,660 s. The limit is now 2 GiB.

To see whether this change was to blame, the whole load was replayed three times side by side, with checkpoints, 500 MiB of other objects, and ten looks at each tenant before it existed.

| CPU, s | applying | the collector |
|---|---|---|
| Before this change, with a soft limit of 4 GiB | 74.7 | 12.8 |
| Now, at 2 GiB | 66.0 | 12.1 |
| Now, at 1,200 MiB | 67.1 | 18.7 |

So the ledger is no slower. The cache doesn't remember that a tenant is absent, and those ten looks cost 33 µs. The replay allocates much less than a controller does, so it can't clear the tighter limit.
An agent's translation of a tenant has not changed (148 µs, now 142), and the built-in switch takes 7.4 µs for an entry where it took 5.7, in one run each.

A full-size `release` on a quiet host, at `5b7f6206` with 2 GiB, then loaded in 181 s, which is as before. A killed leader voted again after 5.9 s, and a controller took 3,078 MiB. At the end of loading 1.1 to 1.4 GiB were in use, and 0.5 after a restart.
The ledger with a full cache takes under 0.4 GiB, and what holds the rest has not been found. A start from an empty disk has not been timed at full size.

**Tests.** `StoredIndexTest` starts from a store whose policies can't be read. `StoredSumsTest` restarts at random. The store of the simulation and of the cores' tests has room for 4 kB of tenants, so they are dropped and read all the time.
The simulation compares replicas' stores by a checksum, which now leaves out the two kinds of keys that hold sums: replicas lay those out differently. It compares their values instead, and every 16 records checks all stored sums against a full recount. `sums-deleted-too-early` is planted.
