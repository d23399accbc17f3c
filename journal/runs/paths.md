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
| 10 Open vSwitches, seed 4902 | **No verdict** | [No switch got its routes](../blank-spine-drew-traffic.md) |
| The same, with that mended | **Failed**: 1,333 dropped and 5,711 out of order, of 386,618 | Probes waited up to 13 s in the switches' queues, and BFD changed state 700 times. The one loss that we traced fits the first cut once its queueing is allowed for, and lasted 4 s. The rest were not traced |
