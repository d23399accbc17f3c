# Commits beside faulty switches, with lagging edges and isolation

Each of these is one run with built-in switches, on four cores of a crowded machine. Trust the counts, and not the times.

## Lagging edges alone

The workload was `groups` on 72 switches, at 25 commits a second. Two leaves were mute for 24 s, then two were dark, and then a spine. Nothing was isolated.

| refused | release 0.6.0 | with [lagging edges](../decisions/lagging-edges.md) |
|---|---|---|
| Wide commits beside mute or dark leaves | 14 of 25 | 0 of 25 |
| Network files beside them | 44 of 189 | 8 of 189 |
| Wide commits beside the dark spine | | 9 of 15 |

No probe of 119,182 was mixed, and no committed rule was removed.

**Two probes were dropped, as in the first trial, and the commit is not the cause.** Both met the right version at a leaf that had returned, and found no route there to the other returned leaf.
In a second run we read that leaf's routes every second. It had its slices 1.3 s after its return, and no route until 4 to 5 s. The spine died 6 s after the return.
Our explanation is that the rounds of routes had not ended by then, and waited for the dead spine, which is 3-T79. The second run dropped no probe, so it doesn't prove that.

## With isolation

| `cloud` | 240 switches, 30 commits a second for 75 s, only the switches' faults |
|---|---|
| Verdict | Passed, with 104,422 probes |
| Refused beside a dark switch | 0 of 120 |
| Beside one that fails or flaps | 0 of 172 |
| Beside a planned reboot | 0 of 92 |
| Beside a slow one | 0 of 75 |
| Beside a mute one | 50 of 207. None was wide |

A smaller run with the controllers' faults too **failed**. On those cores the controllers' upgrade took 170 s, so the kill of the leader took the majority, and commits stood still for over a minute.
It dropped 3,924 probes. Those that we read met a leaf that had rebooted during that time. Ten commits found an attachment still taken, because the commit that freed it came later. None was wrongly refused for a switch.

With two of the leaves of 240 switches dark for 15 s, none of 865 commits was refused, among them 19 wide ones and 22 files on 100 leaves. 114 took over a second, as did 14 of 385 while the fabric was whole.
The cores were full in both, so that run can't show whether the dark leaves cost time. **`cloud` has not been run at full size with these changes.**

Beside one dark edge, a tenant's 60 commits in a row took 0.09 s at the median, and up to 1 s until the edge was isolated. A file that adds a deny was in force elsewhere after 0.13 s.
When 21 of a tenant's edges went dark within half a minute, no commit was refused, and one waited 8 s.
