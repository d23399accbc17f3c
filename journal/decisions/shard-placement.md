# Shards are spread over all controllers
<!-- topic: Speed -->

**Problem.** A tenant's commits are driven by the controller that owns its shard. With every shard on the ledger's
leader, no record has to be forwarded to the leader, and the owner is the first to learn that a record is committed. But
one thread then decides everything, and the leader's death moves every shard. Spread evenly, two records in three take
an extra hop, and a death moves a third of the shards. Reasoning didn't settle it, so both were built.

**How it was measured.** Commit e92d93a holds both: as it stands it spreads, and with `Tuning.spreadShards` set to false
it gathers. They ran alternately, three times each, on a quiet 32-core AMD EPYC machine with three controllers:

```sh
./hitless lab generate burst --scale 0.25 --seed 7 --seconds 24 --out w
./hitless lab run --workload w --warm-up-s 5 --report report.json
```

That is 600 switches, 10 million rules and 24,000 commits a run, at 500 a second, with the leader killed once. Every run
kept every promise. Times are in ms, from submission until in force. `small` is of the first round only, which has no fault.

| | run | all, p50 | all, p99 | `small`, p50 | `small`, p99 | slowest across the kill | CPU, s |
|---|---|---|---|---|---|---|---|
| spread | 1 | 515 | 2,403 | 426 | 2,355 | 3,060 | 4,156 |
| | 2 | 163 | 1,249 | 122 | 956 | 2,157 | 3,644 |
| | 3 | 146 | 1,060 | 120 | 678 | 1,954 | 3,516 |
| gathered | 1 | 906 | 4,381 | 842 | 2,027 | 5,180 | 3,615 |
| | 2 | 337 | 1,967 | 223 | 1,170 | 2,793 | 3,382 |
| | 3 | 347 | 2,650 | 267 | 1,331 | 3,278 | 3,404 |

The very first run waited 52 s for the host's CPUs. Spread, the 10 million rules loaded in 48, 38 and 35 s.

**Decision.** Spread. In each pair of runs it has about half the median, a lower p99 over all commits, and a shorter stall
across the kill. Gathering won on `small`'s p99 in the first, disturbed pair, and always on CPU, by 3 to 13% of the whole
lab's. The option and its code were removed.

Three runs each on one seed are few, and the ranges overlap: the evidence is that every pair points the same way. Neither
placement met the goals of 250 ms in a burst and 1.5 s across a crash.

## Three, five and seven

Later, at `00d871d`, on the same kind of machine, in rotating order, with seeds 821 to 823. There are 120 switches, 7,500 commits
a run and no fault. Add `GATHERED_SHARDS` to the trials to gather.

```sh
./hitless lab generate steady --scale 0.05 --seconds 15 --rate 500 --seed 821 --out w
./hitless lab run --workload w --report r.json --probe-rate 2000 --warm-up-s 5 --switches-per-process 30 \
  --controllers 5 --controller-jvm=-Dhitless.trials=BYSTANDERS
```

| ms, for each seed | all, p50 | all, p99 | `small`, p50 | `pinpoint`, p50 | loading, s |
|---|---|---|---|---|---|
| gathered on one of 3 | 38, 38, 37 | 152, 93, 101 | 37, 37, 36 | 36, 37, 36 | 12, 11, 12 |
| spread over 3 | 76, 46, 46 | 271, 117, 152 | 74, 45, 45 | 82, 45, 45 | 15, 11, 11 |
| spread over 5 | 76, 61, 74 | 278, 216, 223 | 75, 59, 72 | 78, 58, 79 | 16, 15, 15 |
| spread over 7 | 103, 122, 86 | 371, 400, 475 | 101, 119, 84 | 113, 137, 91 | 17, 18, 23 |

Every run kept every promise. The first seed's runs waited 85 s for their host's CPUs, and spread over 3 ran first of all.

**More controllers are slower on one machine.** Each applies every record and keeps a stream to every agent, so each one added
takes cores from the rest. Run five to survive two failures, not for speed. On separate machines this was not measured.

**Here gathering won**, in all three rounds, by 8 ms at the median in the undisturbed ones. That is the opposite of the runs
above, which had five times the switches, an older build and a kill. We take it that gathering saves a hop until its one thread
is full, but didn't measure that. Spread stays, because it won on the larger fabric and across a leader's death, which is the job.
The two have not been compared at full size. The trial was removed in `abcb75b`.
