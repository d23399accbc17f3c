# A commit's tenant is read before the deciding thread needs it
<!-- topic: Speed -->

## The problem

Full size saturated at 1,200 small commits a second, where 120 switches reach 5,000. We looked for work that grows with the fabric or with the number of tenants for each commit, batch or flush, and found none on this path. **What differs is the cache.**
The tenants of 120 switches all fit in memory. Of 180,000 only an eighth do, so two commits in three meet a tenant that must be read from RocksDB, on every replica.

We played `ramp --scale 1 --seed 4242` through three real cores and stores, with no network, at 1,500 commits a second. Reading from RocksDB was 38% of the deciding threads' time:

| read | share |
|---|---|
| The tenant's slices. It is a range, so no Bloom filter helps, and a block of each file is unpacked | 20% |
| Its header | 4% |
| The size of its history, the room that its request ids take, and the request id's own outcome | 14% |

## The choice

**Other threads do those reads first.** For another controller's record, Ratis's thread does them just before it hands the entry to the deciding thread. For a call that has to wait, a thread of its own does them meanwhile.

`ReadAhead` keeps a tenant's header and slices, and `ReadAheadValues` the three small values. Both only spare a read, so replicas decide alike whatever was read ahead. A reader first leaves a claim, and a write or the tenant's coming into memory takes that claim away. So a read that raced with a change is never used.

| for each commit, in one replica's replay of those records | before | after |
|---|---|---|
| The deciding thread | 302 µs | 136 µs |
| The reading thread | | 135 µs |
| The whole process | 419 µs | 412 µs |

These are one run each, of the threads' own CPU time on a crowded machine. So it saves no CPU. It moves more than half of applying to a core that was idle. It costs at most 40 MiB for tenants that were read and not yet used, and about 6 MiB for the small values. Recovery is unchanged.

On separate machines, 0.10.0 did 1,734 small commits a second at full size, and its deciding threads spent 36% of their time on these reads. A build with this change, [shorter appends](appends-under-load.md) and a wider window of waves did 2,805. Those are one run each, and the three changes were not timed apart there.

## Smaller things on the same thread

These are shares of the deciding threads in one full-size `cloud`. None was timed by itself.

| what | share | now |
|---|---|---|
| Isolating a leaf read the slices of all its tenants, to look for a peering | 1.9%, in long stretches | Only tenants at the ports of interfaces are read |
| Showing or draining a switch read them too | About 1.5% | The call's own thread reads them |
| Each administrator's record judged the claims of all 2,400 agents again | 2.5% | Only if the fabric, a binding or the level has changed |
| A tenant's sets of switches were trees, which each record copied | About 3% | They are arrays |

## What stands in the way

At about 2,800 commits a second the deciding threads run for 80 to 85% of the time, and half of that is applying records, which every replica does. That profile is flat. Its largest parts are the sums of the switches (9%) and the sorted map of unwritten values (7%), which is sorted only for the sake of scans.

In `cloud` a deciding thread runs for 37% of the time at only 200 commits a second, and no single method has over 4% of it but the reads of a refill. Wide commits make most of its writes and sums.

Every 100 s or so, RocksDB rewrites most of the store on all controllers at once, for 6 to 9 s of CPU each. That was 13% of a controller's CPU in the ramp. Tiered compaction should save most of it, at twice the room on disk, and was not tried.
The audit trail took 2%, so it was left as it is.

## Not built

| option | why not |
|---|---|
| Keep every tenant in memory | It takes 1.2 GiB more, and [a start of 11 s](sums-in-the-store.md) |
| Read for records on a thread that nobody waits for | A deciding thread that keeps up would reach each tenant at the same moment, and both would read it |
| A Bloom filter for a tenant's range | RocksDB's Java binding takes only prefixes of a fixed length, and tenants' names have any |
| One key for a whole small policy | Earlier releases could not read the store or its snapshots |

`ReadAheadTest` counts the reads of a cold tenant's commit, and has a tenant change and leave memory in the middle of a read.
