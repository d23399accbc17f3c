# A second reading of the changed tests, and of the arguments that no fix is possible

A model that wrote none of this read the changes since `6a131e5b`, and three earlier ones. It ran nothing, so the fixes that it names are untried.

## Changed tests

| what changed | verdict |
|---|---|
| `FrozenMessagesTest` is skipped while the newest level has no checksum | **Looser: it checks nothing.** Pin level 8, and delete the assumption |
| The new stage `kernel-at-full-load` | **A bug could hide.** Any error is a skip, even a controller's exit or another program's lost flow. So is loss outside the restart, which at first passed as 3-T49. Skip only on a time-out. The usual run still fails for all of these |
| `RestartScriptTest` carries LACP through a restart, where it demanded a refusal | As strict, once mended. It had lost the refusal that remains, and looked at the partner only in the end |
| The load's new excuse `shut`, for an evicted leaf's links | Narrow, once mended: it had also applied if the eviction distrusted nobody. Only the new fault has it |
| `TrackedFragmentsTest`, with the partial undoing of 3-N7's fix | Looser, since that fix had caused new bugs: two cases are marked as known bugs. A third no longer counts the fragments that pass while the store fills |
| `TurningTest`'s named port is 5432, and not 51820 | Narrowly looser: ports that clients pick no longer overrule the tracker, which a new case demands |
| `OutdatedMembersTest` waits until references and certificates are on disk before it crashes members | Narrowly looser: they are stored in the background, so a crash just after an addition is not tried. The reboots and three cases with restarts are stricter |
| `ConnectionOpenersTest`'s two marked cases of 3-N2 went to `TurningTest` | Narrowly looser: the fix is the compiler's, but its rules meet only the trace's model there, and no real tracker. The count of table 7 rightly leaves out the tenant's own entries |
| `SilentSpineTest` lost its marked case of 3-F2, and `OpenVswitchCableTest`'s of 3-J7 was rewritten | Narrowly looser: level 8 prevents that input, as real Open vSwitch shows. No test is left for a link whose BFD is not turned back, as on adopted bridges |
| `DriftWatch` excuses a link's listening and BFD entries. `Flows` doesn't take the latter for an open link | Narrowly looser: only those forms, and in `DriftWatch` only once the link has answered. The listening entry's count of carrier changes isn't compared |
| The simulation founds a quarter of its runs at levels 6 and 7 | Every check is as strict. Half of the main runs begin at the newest level, where three quarters did |
| `OpenVswitchTest`'s saved flows (`6a131e5b`) | Narrowly looser: two entries that only drop are allowed at the hello. All must be equal after the survey |
| `InterfaceTrial` (`02d3dc58`) | Stricter: its model no longer consults the agent's own notes |
| `ToleratedSilenceTest` first commits at each member | As strict: the fault and the demand are the same |
| `FileCommitTest`'s block in a drain | As strict: a recompile must be refused, and an apply must change nothing |
| `ManyTenantsIT`'s repeated folder is partly done, where it succeeded | As strict: a true refusal, and the later change must still stand |
| The drill `fine-print` demands that a draining switch takes a deny | As strict: the manual promised that already, and a new tenant must be refused |
| `StolenControllerTest`'s default mark, and `LostRevocationTest`'s hearing an agent first | As strict: the former set-ups have tests of their own, which lost their marks |
| The load's judge: final voters, reboots, cut links, tampering, a spine's reboot, the span of `evict`. The drill that fills a disk | Stricter, or the same |
| The kernel's usual run: a second spine for the direct link, and the flood of 3-X5 | As strict, and the flood must now do no harm before the store is shrunk |
| Marks lost or moved in `RestoreLatchTest`, `UnprovenLinksTest`, `RepairTest`, `StarvedRoomTest`, `KnownUnderlayBugsTest` and `RestoredLinksTest` | As strict or stricter: each former case must now pass |
| `RollingUpgradeIT`, `ClusterUpgradeIT`, `RestoredLevelTest`, `Ipv6FramesFuzzTest`, `AttachedPortsTest` | Stricter: longer, or more cases |
| Other fixtures, fakes and signatures | As strict. The simulation ignores a record's deadline on its way to the log, so it never tries the log's own withdrawal. No planted bug was changed |

## Arguments

Waiting, a true refusal and a cost in speed or availability count as fixes. Several entries were edited after these verdicts, and were not read again.

| bug | verdict |
|---|---|
| L10, 3-L1 | **Holds** for machines that are put back whole, as long as a cold start must be unaided. Where only disks go back, refusing `cluster add` until every list names the newcomer would do. That was weighed, and not tried |
| K28 | **Holds** for floods. **Not** for a commit that dies with its controller: its `BEGUN` entry once was synced first, and [that was given up](../decisions/audit-in-the-records.md) for speed. A call that was never read is no reason to lose one that was begun |
| K38 | **Holds.** The two histories are alike, and the controllers wait |
| 3-T21 | **Holds.** Real attempts failed, and packets leaked even with no number reused |
| K7 | **Holds only for flow entries alone.** Its second attempt was safe, and was dropped for its cost and for want of tables. The token could be a port: a closed latch passes packets only while the port numbered for that write is live. That costs a transaction for each write |
| K4 | **Doesn't hold.** The two answers are alike only in today's protocol. The far end has the newer fabric, and could pass on the controllers' signed word for the link |
| K5 | **Holds** |
| K33 | **Holds** while the agent is silent: entries that expire would break the fourth promise. **Not** once it is heard: the ledger could remember a removal as powered off, and give another reason than `NOT_IN_FABRIC`, which a restored ledger would never give for a switch that it doesn't know |
| A port that 0.3.0 freed | **Holds.** It waits, and says so |
| 3-N2 | **Holds** for UDP. **Not** for TCP: a first segment with no SYN is not a request like any other. Such connections could be marked as guesses, and cut when a rule for the other direction goes, as UDP between fixed ports now is. The exception for moves is a choice too |
| K32 | **Doesn't hold** as a failure: the attempt put no packet out of order, nor does `flow-limit=0`. What it cost was throughput, in one run on busy cores. It is a fix that was declined |
| K9 | **Holds** for a write that comes later, or whose report is on its way. **Not** for an earlier write at a switch whose agent is down: waiting passed that test, and the six that failed demand only that nobody waits |
| C1 | **Holds.** Tables are finite, and the refusal is true |
| K14 | **Holds** for two cases, whose refusals are true. The third has a fix that passed and is not in, as its entry says |
| C7 | **Holds** for a record that has reached a log. The 503 says that the outcome is unknown |
| K2 | **Holds** for a repeated number. **Not** for mixed packets: after a cold start, a tenant could wait until every switch is heard or evicted. That was turned down for availability |
| K11 | **Holds** for certificates. For tokens the entry names the fix, which is to wait for all agents, and declines it |
| A1 | **Holds** |
| K12 | **Holds** for a missed change of size, and for clusters of one or two. **Not** for the 15 s: a signature for each order was turned down for speed |
| K30 | **Holds.** The hold is the safe side |
| 3-E1 | **Stands as a failed attempt,** against a host that sends frames back. BFD did stop the leak to a silent host, which is the ordinary case, and a session slower than 10 s would bound it without dropping held packets |

## The fault model

No exception was added, and the one for a suspended host is gone. One was narrowed on the whole, and widened in a corner:

- "An old disk within ten minutes of running an earlier build of level 6" no longer needs a move between machines.

It now promises more than the code does in four places:

- A silent successor of a replaced voter (3-L1) is not named.
- A denial is also lost beside a full or failed disk with no other in reach. Only a hung one is named.
- A return to the first machine is still unsafe beside members of earlier releases.
- By [its own entry](../bugs/running-agent-leaves-switch-dark.md), the fix of 3-T15 can put older rules back after an agent's folder was emptied twice.

## Since that reading

Level 8 is pinned. `kernel-at-full-load` has become the usual run, and excuses nothing. The exception for an earlier build of level 6 is gone.
