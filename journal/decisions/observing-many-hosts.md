# The lab must not blame the system for its own faults
<!-- topic: Testing -->

## The problem

On fourteen machines a review saw four runs report broken promises that were the lab's doing. Two counted 691,237 and 80,486 probes as
dropped, while the driver heard nothing from any host for up to 30 s. Two reported committed rules as removed, while the hosts' clocks
were up to 58 ms apart. And stale writes were not judged at all, because the agents' logs stayed on their hosts.

## Clocks

The checker compares two of a switch's times with the driver's: when a probe ended, and when a table changed.

| option | |
|---|---|
| Ask for NTP, as before | Nothing notices when it is missing, and what it leaves is of the size of a commit |
| Allow a fixed slack | Too much hides a rule that is removed early, and too little fails. Not built |
| Use the time at which a report arrives | Right for the latest time, but gives no earliest, and under load it is late by a whole queue. Kept as one bound |
| **Ask each process for its time, in line with its reports** | Chosen |

A reading was taken between question and answer, which bounds the clock's offset on both sides with no guess about the network. Bounds
carry over to the next reading, widened by the 500 parts in a million that NTP may slew, so one slow answer costs nothing. Reports wait
for the next reading, and if that contradicts the last, the clock was set, and those reports get both ranges. A probe gets its latest
possible time, and a change its whole range, both up to the report's arrival. A step that is smaller than a reading's round trip can pass unseen until the bounds have widened.

An agent's log keeps its host's times, but its lines stay in their order, so that a clock that is set back neither hides a stale write nor makes
one up. Between the logs of two processes, as in an upgrade, only the times tell.

Without this, `SeveralHostsIT`, whose two hosts are 3 s wrong, reports 584 committed rules removed.

## The stall

The driver's heap was allowed to grow, and on these machines its threads stop while new memory is backed. An attached driver now takes and
touches 8 GiB at its start, and gives none back. We guessed that it would need far more, as the old instructions gave it 26 GiB. It peaked at 9,240 MiB in all.

The readings also show when the lab was deaf, since an answer comes after all earlier reports. We weighed giving a late probe more time, and
didn't: that would hide a slow network as well. A run with 5 s of unexplained silence has no verdict, and its losses stay in its report.

## The runs

`c264006` on 14 virtual machines of 8 cores, 48 switches to a process, with `lab generate release --scale 1 --rate 500 --seconds 260 --seed 70205` and
21,000 probes a second. One run each. Two hosts' clocks were put 300 ms wrong beforehand.

| driver | faults | probes dropped | other violations | sent late, p99 | outcome |
|---|---|---|---|---|---|
| Heap fixed, as it now starts | a pause, a kill, the agents' upgrade, and a third clock set back by 100 ms | 0 of 5,856,764 | 0, with all 2,400 agents' logs | 2.9 ms | **failed**: 519 commits wrongly refused |
| `-Xmx26g -XX:SoftMaxHeapSize=18g`, as before | none | 739,513 of 5,355,016 | 0 | 343 ms | exit 2: "heard nothing from the switches" |

In the first run the doubt about a report's time was at most 6 to 14 ms on nine hosts, and 142 ms on the one whose clock was set.

**The refusals are the system's, and [were looked into later](agent-upgrade-refusals.md).** The ten that were printed say `SWITCH_UNREACHABLE`, and fall in the agents' upgrade, in
which five processes on a host took 25 s each to take over. The six handovers that we looked at left their switch without an agent for 20 to 680 ms.
Nine of the ten were of wide tenants. Our guess is that a wide commit waits for a moment at which all its switches are reachable at once, and that none comes.

To see that ordinary faults leave no blind spot, we gave `steady --scale 0.004 --seconds 45 --seed 5` pauses of 12 and 10 s and two reboots, one of
them during a pause. Nothing was unobserved, but **the run failed, with 201 probes dropped**: the whole lab shared three cores of a
machine with a load average of 66, and a rebooted switch took 6.7 s to start and refill, where 5 s are excused. It was not run again.
