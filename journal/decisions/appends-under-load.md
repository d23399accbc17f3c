# An append waits for one sync and a half, however many controllers write
<!-- topic: Speed -->

## The problem

On separate machines with no fault, beginning and committing took about 30 ms each, where an empty append took about 10. `LogBenchmark` had never shown that, since it timed one writer on a quick disk.
With every sync slowed to 30 ms and all three members writing 300 records a second, a record took 130 to 145 ms, against 35 when the log was idle. By the code, it waited for four things beside its own sync:

1. Its member's last parcel, since only one was under way.
2. The batch before it at the follower, which stores one batch at a time.
3. A second sync of its own batch. Ratis begins a sync as soon as its queue is empty, which it may be after a batch's first entry. We inferred this from the times, and did not count the syncs.
4. The sync of the next batch. The word that an entry is committed came with that batch, and the follower took it only afterwards.

## What was tried

Each row is one run of that test on a crowded machine, and has the rows above it. Figures are medians in ms.

| | one writer | three writers | |
|---|---|---|---|
| Before | 50 to 56 | 119 to 150 | |
| The follower takes a commit before it stores the next batch, and a second batch leaves only when the leader has synced the first | 54 | 107 to 122 | Kept. It needs no format level |
| Up to three parcels are under way | 77 to 83 | 78 to 89 | The second sync now hit every batch |
| The leader makes one entry of the parcels that arrive during **its own sync** | 99 to 106 | 100 to 105 | **Worse.** A follower is a little slower than that pace, so its queue never emptied. Not committed |
| The same, until the entry before is **committed** | 76 | 80 to 82 | Kept |

We had expected the first change to do most of it, and it did a third.

## The choice

**A member sends a parcel every third of the time that one takes** (`Proposer`), and no oftener than every 2 ms. Such a parcel is *chained*: every replica passes it over unless the one before has applied, and its origin then sends it again. So records still apply in order and once.
The leader could have refused it instead, with no new format, but Ratis doesn't say at once whether it has appended an entry.

**The leader keeps one entry under way** (`EntryAssembler`), and the parcels that arrive meanwhile share the next. So a longer queue means fewer entries and syncs for each commit. It waits for the followers for at most 10 ms after its own sync, so that distant sites still have two entries under way. Both need format level 14.

## What it gains

`520705840` and `a9926f195` ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else. The test was `scripts/microbenchmark LogBenchmark latency`, and a preloaded `fdatasync` that only sleeps stood in for a slower disk. The host was busy during the first run before the change.

| a follower's p50 in ms | before | after |
|---|---|---|
| A sync of 4 ms: 20 records a second | 8.4, 7.4, 7.3 | 7.8, 7.5, 7.5 |
| One member writes 500 a second | 12.4, 10.8, 10.8 | **12.7, 12.7, 12.7** |
| Each of three writes 300 a second | 24.8, 22.0, 22.3 | **12.3, 11.4, 11.4** |
| Its p99 | 43, 36, 38 | 25, 23, 24 |
| The machine's own disk: each of three writes 300 a second | 12.0, 4.6, 4.6 | 4.1, 3.3, 3.3 |
| Whole commits on that disk, with 120 switches at 300 a second | 35.6, 23.3, 24.6 | 26.1, 24.9, 25.0 |

So it halves an append where syncs take a few milliseconds, and whole commits gain nothing where they are quick. The members' CPU was the same within 4%.

## What it costs

A lone writer on a slow disk waits about 2 ms longer, since its next parcel no longer leaves just as the disk becomes free. In full-size `cloud`, on a quick disk, the log's threads went from 9% of a controller's CPU to 14%, which is about a tenth of a core. That is one run each, of builds that differ in much else. A longer least gap between parcels should take some of it back.
Recovery is unchanged. The time between sites was not measured.

## Not built

| option | why not |
|---|---|
| The follower stores batches without waiting for each | Votes and repeated entries rely on the lock that it holds meanwhile |
| Answer a commit before the record that says it is in force | [A successor could take the answer back](../bugs/in-force-recorded-first.md) |
| Fewer threads on an append's path | It still passes about fourteen, most of them Ratis's and gRPC's. They are the 3.5 ms beside the sync |
