# Runs of the workload `paths`
<!-- topic: Testing -->

The checker excuses a carried probe for 30 ms after a cut, and for 100 ms after a pause or a reboot, or a cut between the lab's Open vSwitches, which keeps its carrier. It used to excuse one for a second after any cut, and during any pause or reboot.
These bounds are times, so no test that gates a change runs this workload.

## Small, on three cores of a machine with a load of over 100

All have 500 commits in 100 s. Their cores were saturated, and commits took seconds.

| run | verdict | why |
|---|---|---|
| 48 built-in switches, seed 4901 | **Failed**: 891 lost commits and 4,615 leftover rules | The lab's reader didn't know the new entries for ARP and learnt addresses |
| The same, with that mended | **Failed**: 10 dropped | We had counted the bounds from when the lab began to make a fault, and it took up to 1.8 s. They now count from when it has finished. A second model read that change. A cut end also tells the other now |
| The same, now with tracked replies, twice | **Failed**: 11 and 10 mixed | The lab's warm-up probes, which nobody records, had opened connections. The second run was meant to have the mend, whose build had failed |
| The same, with that mended, and only the tenants that commit | Passed. 6 of 194,215 probes were excused | The five commits that waited for collection got it only after 12 s |
| 10 Open vSwitches, seed 4902 | **No verdict** | [No switch got its routes](../decisions/blank-spine-drew-traffic.md) |
| The same, with that mended | **Failed**: 1,333 dropped and 5,711 out of order, of 386,618 | Probes waited up to 13 s in the switches' queues, and BFD changed state 700 times. The one loss that we traced fits the first cut once its queueing is allowed for, and lasted 4 s. The rest were not traced |

## The full fabric, on 32 AMD EPYC cores

`6360799d` with 2,400 switches, only the 2,000 tenants that commit, 300 commits in 60 s, and 20,000 probes a second. **The workload has not passed at this size**, and was not run with all 180,000 tenants.

| seed | verdict | probes excused, of 1.5 million | in force, p50; p99 in ms |
|---|---|---|---|
| 49352 | **Failed**: 11,088 mixed. None was dropped, and no commit refused | 2 | 302; 5,403 |
| 49942 | Mixed too, and a switch process was silent for 5.1 s, just after a spine was drained and undrained | 8 | 271; 4,695 |
| 49706 | Our time limit ended it | | |

**The mixed probes were later traced to [the checker](../bugs/checker-ignored-towards.md).** Only the first three findings of each run were kept. Each time they were one tenant's SCTP probe over IPv4, in three turns in a row.
In one process, with each tenant alone in its tables, 1,440 probes of 120 such tenants on 1,182 leaves all agreed with the checker. That had no spines, agents or later commits.

The three commits of each run that waited for collection took 10 to 12 s. A fault or a drain came every few seconds, and after each [there is no evidence for a while](../decisions/sweeping-the-underlay.md#what-is-left).

`scripts/measure-paths` was cut off by the same limit in all three runs, so these figures are only of `7a08c00b`, with no other tenants. A spine drained in 2.7 to 4.0 s, in nine drains.
A tenant on 200 leaves took a change in 0.56 to 0.75 s, and was collected after 12.5 s. Its twin with explicit paths did not finish in the time left, so what `towards` saves a wide commit is still not measured.
With 48 switches and 12 leaves, `349c8c90` took 98 ms on the underlay and 81 ms with explicit paths, collected in 0.62 s, and drained a spine in 1.0 s.
