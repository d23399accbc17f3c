# A paused Open vSwitch lost probes as it woke
<!-- topic: Testing -->

## The problem

`chaos` never passed on Open vSwitch. Probes that were sent just *after* a pause, which nothing excuses, were lost, and that
happened without any commit too. Where a later version denies the probe, such a loss also looks like that version arriving early.

The cause is the lab's wiring. Links and edge ports are Open vSwitch's `dummy` ports, and its source shows that in one round of
its loop each reads half a frame and writes one, and that each drops beyond 100 waiting frames. During a pause every socket into
the switch fills up with a few hundred frames. The switch wakes, reads all its ports at once, and overruns its uplinks, and new
probes fall into those full queues. A second way showed in the evidence: the lab's own connection to an edge port was still full,
so that it gave a probe up in the microsecond that it sent it.

## Options

| option | verdict |
|---|---|
| Excuse losses for a while after a pause | No. It hides exactly the moment when stale packets meet new tables, and a bystander on a link further on would still be lost |
| Stop probing for that while | No, for the first of those reasons |
| Bigger socket buffers | Not built: a longer backlog makes the burst worse, and the 100 is compiled in |
| veth ports and the `netdev` datapath | Not built: it needs root, and moves the overrun to the next switch's socket |
| **The lab queues for the frozen switch, and lets the queue in slowly** | Built |

## The first choice

When a workload pauses or reboots a switch or cuts a link, the lab carries the frames between Open vSwitches (`Cables`). For a frozen
switch it leaves 32 frames in the sockets, queues the rest, and lets those in at 500 a second once the switch runs (`Inlet`).
New frames overtake that queue: behind it they could outlive the grace period, and be dropped with no fault to blame.
No check, excuse or workload changed, and the switch is still frozen by SIGSTOP.

Ten switches, each paused once for 2.5 s, under 200 commits and 2,000 probes/s, one run each on a busy machine:

| | probes | lost and excused | lost with no excuse |
|---|---|---|---|
| Switches dial each other | 107,795 | 6,842 | **20** |
| The lab carries the frames | 108,749 | 7,593 | **0** |

Cutting a link is now a flag, and the lab plugs into a rebooted switch again within 20 ms. That replaced the code that
rewrote the neighbours' databases to get round their back-off of up to 8 s. Workloads without these faults, and `lab up`, keep direct links.

## Undone

Metering made the fault softer after a test had failed, and nobody else had checked that the test was wrong. `5be7a65` removes it, and
a workload that only pauses has direct links again. So a pause of Open vSwitch failed the run once more. With the ten pauses above, on
four shared cores:

| | probes | lost and excused | lost with no excuse |
|---|---|---|---|
| 225 commits | 116,475 | 4,317 | **39** |
| No commit until after the last pause | 90,344 | 2,366 | **17** |

The reports give 20 of those in full. Each was sent within about 150 ms after a switch woke, was taken by its socket, and never arrived. In
the second run no policy changed meanwhile, which points to the `dummy` ports' queues as before, and not to the controller. We did not
count the drops inside Open vSwitch.

## The second reading

**The test was wrong: its cabling lost frames between switches that were all running.** We ran the ten pauses again, and compared
what each port says it sent with what its peer received. 4,833 frames had passed a switch's tables and vanished in a link, against
4,552 lost probes (a probe that is denied further on is no loss). The counters can't tell during from after a pause, but the runs without commits,
above and below, can: no version is collected in them, and only the cabling differs.

The metering was wrong as well. New frames overtook the old, and the old trickled in for seconds. `Inlet` is now flow control instead:

- Nothing is dropped unless the switch is frozen. Then each port keeps its first 384 frames, the ones most likely to outlive their version.
- No frame overtakes another at its port, and nothing waits for a timer.
- Frames from links carry a version, and go in at once. The edge ports take turns, so that their backlogs don't overrun the uplinks together.

No check, excuse, limit or workload changed. One run each, on six cores of a busy machine:

| cabling | probes | lost and excused | lost with no excuse |
|---|---|---|---|
| Direct links | 109,411 | 4,510 | **42** |
| All ports take turns, with 512 frames each | 112,502 | 1,939 | **74** |
| Only the edge ports take turns, with 384 | 112,580 | 3,645 | **0** |
| The same, with no commit until after the last pause | 90,314 | 1,488 | **0** |

The second row was our mistake, and shows that nothing is hidden. Stamped frames waited behind the edge ports' backlog, and the ten that
were printed had been sent about 600 ms before their version was reported collected. A machine too slow to work off a link's backlog within the grace period
will fail in the same way. Three or more links whose backlogs all leave by one port could still overrun it.
