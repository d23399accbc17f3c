# One ledger write on a commit's path, against two
<!-- topic: Speed -->

**Problem.** A commit waits for four things in a row: the begin, the prepare, the commit and the flip. For `small`, the floor
that these make is most of its time. Could the begin go?

The begin tells a new owner which switches may hold an abandoned attempt under the version number that it is about to use
(rule 2). Something else has to make an unrecorded prepare harmless.

| option | |
|---|---|
| Prepare first; one record begins and commits. A new owner counts every switch as a leftover until it has compared its digests | **Built**: `ONE_WRITE` in `00d871d`. Changes to attachments, or on a switch new to the tenant, still take two writes |
| Send the prepare and the begin at the same time | Not built. The begin may be lost, so it needs the same guard, and keeps both records |
| Never use a stamp twice | Not built. A prepared row serves all later stamps too, so it would have to start closed and be opened by one more write to each switch |
| Flip while the commit record is on its way | Not built. A new owner with a silent edge could neither commit nor abort, and the deadline is a promise |

## Measured

On a 32-core AMD EPYC machine that ran nothing else, at `00d871d`, in rotating order, with seeds 811 to 813:

```sh
./hitless lab generate steady --scale 0.21 --seconds 40 --rate 20 --seed 811 --out w
./hitless lab run --workload w --report r.json --probe-rate 5000 --warm-up-s 5 --controller-jvm=-Dhitless.trials=ONE_WRITE
```

That is 504 switches and 800 commits a run, about 635 of them `small`. Every run kept every promise. In ms, for each seed:

| | `small`, p50 | `small`, p99 | `path`, p50 | `wide`, p50 | all, p99 |
|---|---|---|---|---|---|
| two writes | 23.3, 19.7, 19.6 | 70, 55, 68 | 27, 21, 23 | 101, 92, 97 | 106, 100, 104 |
| one write | 18.6, 15.5, 15.2 | 62, 50, 51 | 28, 22, 22 | 103, 85, 89 | 113, 97, 97 |

One write saves one append, 4 to 5 ms, in every pair. That reaches no goal that two writes miss: the p99 over all commits is a
`wide` one. The first seed's runs waited 100 s for their host's CPUs.

## What it costs

**A dead switch stops tenants that don't need it.** If a switch is silent when its shards move, the new owner can never rule
out a prepare there. In a stepped test, with the owner killed and one switch cut off, a commit that changed only another switch
was refused as `SWITCH_UNREACHABLE`. With two writes it commits
(`BystandersTest.aSwitchThatDiedWithTheOwnerStopsNoCommitThatLeavesItAlone`). The ledger could excuse switches that were known
to be dead beforehand, but not one that fails together with a controller, as a rack does.

**It is easy to get wrong.** The simulation, at `00d871d` with `HITLESS_JAVA_OPTS=-Dhitless.trials=ONE_WRITE`:

| | seed | broke |
|---|---|---|
| Without the new owner's doubt (`Doubts.neededFor`) | 38 | `ONE_VERSION_PER_PACKET`, as expected |
| Our first version: a snapshot ended the rollout while its one record was on its way, the next rollout undid the prepare, and the record landed. It passed 300 seeds. To see it, drop `goAhead` from `Rollout`'s constructor | 358 | `ONE_VERSION_PER_PACKET` |
| As committed: an unrecorded prepare had left rows of old versions on a silent switch that the ledger thought tidy | 391 | `COLLECTED_IS_TRUE`. Not fixed |

**Decision.** Two writes. Four milliseconds don't pay for an outage of every tenant on a dead switch after a failover. It would
also have needed a new format level. The trial was removed in `abcb75b`.
