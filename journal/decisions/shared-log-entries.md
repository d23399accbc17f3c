# How records get into the log
<!-- topic: The ledger -->

Every commit waits for two appends, and loading a full fabric puts about a gigabyte through the log. All figures are from
`scripts/microbenchmark LogBenchmark`: three processes, TLS and fsync on, from `append` until the record is applied by the same process. They
are single runs on a **busy shared machine** of 32 cores, so only large differences mean anything. Times are p50 / p99 in ms.

## Shared entries against one per record

| load average 31 to 40 | shared, one in flight per member | one per record, 200 in flight (`07daeb2`) |
|---|---|---|
| 20/s from a follower | 7.7 / 24 (3.1 / 6.8 at a load of 16) | 4.0 / 14 |
| 7,000/s from each member, at a follower | 5.8 / 20 | 705 / 1,541 and 3,322 / 4,630: it can't keep up |
| Most 320-byte records a second | 107,000 (187,000 at a load of 16) | 10,200 |
| 256 kB records | 83 MB/s | 59 MB/s |

Shared entries were kept. Nothing waits for company: whatever queued up while the last parcel was under way goes in the next.
Having only one in flight also makes order, resending and dropping duplicates a matter of one number per member.

## Shared bundles against one per order

An agent likewise puts whatever orders have queued up into one bundle. `BUNDLE_EACH` in `00d871d`, given to the agents, stops
that. These figures alone are from a quiet machine: [the same runs](shard-placement.md#three-five-and-seven) of 500 commits a
second on 120 built-in switches.

| for each seed | p50 | p99 | loading 2 million rules, s |
|---|---|---|---|
| shared | 76 (disturbed), 46, 46 | 271, 117, 152 | 15.1, 10.5, 10.9 |
| one per order | 45, 41, 43 | 132, 110, 126 | 11.9, 12.1, 11.6 |

We expected sharing to win, and for commits it doesn't: one per order was 3 to 5 ms faster at the median, and only loading
was slower. Sharing stays, for loading and for switches that take long over each bundle. It was not compared on Open vSwitch.

## Our own appender against Ratis's

The gate has to stand between Ratis and the network, so the log has its own transport, and with it its own appender.

| | ours | Ratis's, commit index not logged | Ratis's, commit index logged (`9873056`) |
|---|---|---|---|
| 20/s from a follower, load 16 to 40 | 3.1 / 6.8 and 7.7 / 24 | 52 / 58 | not run |
| The same, side by side at a load of 95 | 23 / 149 | not run | 22 / 87 |
| 500/s from a follower, side by side at a load of 95 | 24 / 75 | not run | 18 / 62 |
| The same at a load of 200 | 279 / 646 | not run | 133 / 412 |

We expected ours to be faster, and it is not. Ratis's tells a follower of a commit late unless every commit is followed by a
second entry; with that entry it is as fast, and on a saturated machine faster, probably because it pipelines. Ours stays for
how it fails. Reading Ratis's source, its appender backs off for 1 to 5 s from a member that restarts, and never lowers a
follower's match index, so one with an older disk can stay stuck. Ours sends one request at a time, and heartbeats beside it.
Pipelining is the thing to try if the log's latency ever matters more.

It had a fault of its own: it took the server's lock when told of a newer term, while the leader held that lock waiting for it
to end. Tests passed, but two took exactly 5 s longer now and then. A test now looks for that wait.

## Snapshots

RocksDB runs without its write-ahead log, and the live store is thrown away at every start: only checkpoints and the Raft log
are durable, so there is no torn state to recover. Checkpoints are cut on their own thread. With 4.6 million keys (1.5 GB), at
a load of about 40, a killed member was caught up in 6.4 s (3.7 s of it the scan), and one with an empty disk in 25 s. The
slowest small append at another member meanwhile took 27 ms.
