# Applying a record counts only what it changes
<!-- topic: The ledger -->

**The problem.** Every replica applies every record on its deciding thread. Once [the sums were stored](sums-in-the-store.md), loading a tenant took 333 µs there, or 60 s for the full fabric, and a wide commit took 11.7 ms.

**The changes.**

- A new tenant's empty policy is not searched for rules that send to each switch. That was 22% of the profile.
- A switch's sums move by the entries that only the old rows have, or only the new. Before, both states were counted whole, and each of up to 32 live versions was compared with every other.
- A record is parsed without copying its rules, which was 4% of a run of wide commits.
- RocksDB's table in memory has a Bloom filter, since most reads ask for something new. Reads went from 12% of the profile to 7%.

| CPU of one replica | before the sums were stored | with them | and these changes |
|---|---|---|---|
| Loading a tenant | 246 µs | 333 µs | 217 and 245 µs |
| `small` | 183 µs | 257 µs | 204 and 231 µs |
| `pinpoint` | 564 µs | 660 µs | 546 and 599 µs |
| `wide` | 11.5 ms | 11.7 ms | 9.0 and 8.9 ms |

These are replays of a full-size workload's records on a busy machine, where runs differ by 15%. The last column has only a third of the ordinary tenants, and also a faster digest. The changes were not timed one by one.
The replay collects each version at once, so it doesn't show the gain with many live versions. So they about pay for the stored sums, and a wide commit is still far from its floor of 0.2 ms.

A change of one rule was timed apart, twice, on four cores that were shared. The runs differ by up to four times, so they show only that it costs under a millisecond, and that a large tenant still pays about twice.

| CPU of one replica, µs | before | after |
|---|---|---|
| 220 rules, two live versions | 83, 60 | 103, 172 |
| The same with 32 | 205, 800 | 159, 320 |
| 500,000 rules on 500 switches, two live versions | 222, 498 | 177, 385 |
| The same with 32 | 476, 881 | 288, 619 |

**What is left is flat.** In a wide commit, 46% goes to the sums, 14% to making the slices, and 12% to RocksDB's write. The leaves of the profile are hash lookups, so we take most of it for cache misses: each of 500 switches has a dozen objects.
Two things could still move it. The sums could be counted after the commit's writes have left, since nothing on its path reads them. Or the record could carry them.

**Tried and dropped.** Large batches were written to RocksDB by a second thread. Loading went from 245 to 201 µs, and `wide` from 8.9 to 9.4 ms. That is too near the noise to pay for a thread, and for a second place where every read must look.
It is at `0c9e96fe`.
