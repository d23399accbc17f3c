# Shards are spread over all controllers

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

**What this doesn't show.** Five and seven controllers were not measured. Nor was a light load, where the hop that
gathering saves should count for most. Three runs each on one seed are few, and the ranges overlap: the evidence is that
every pair points the same way. Neither placement met the goals of 250 ms in a burst and 1.5 s across a crash.
