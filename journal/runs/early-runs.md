# Early runs of the audit, the simulation, the fuzzers and the overload workloads

These runs are of builds up to `5b814263`.

## The last audit

The long form passed at `c171da5` on both kinds of switch, at the first attempt, with the audit of `9c7fc09`. The runs went side by side,
each on 10 cores of a machine whose load average rose from 40 to over 100. The wide lab had passed by then, on the same code, and was not
repeated. [The run on separate machines](many-machines.md#the-audit) has its own page.

| switch | faults | commits | reads | probes arrived | lost, with an excuse | stale orders rejected | took |
|---|---|---|---|---|---|---|---|
| built in | 43 | 6,669 | 19,142 | 439,595 | 7,721 | 120 | 792 s |
| Open vSwitch | 43 | 7,002 | 20,155 | 455,714 | 7,394 | 179 | 809 s |

Both noticed the tampered table and all nine forgeries. In [the wide lab](early-runs.md), all 103,680 probes were handled as they should
be, across 144 wide commits, 125 narrow ones and 3 kills of a controller. 74 waves queued. Of the narrow commits, 43 were in force
while nine edges couldn't flip, and 46 were held back by an edge that they concerned.

Earlier runs found two defects: a delete on a switch that is not in the fabric was refused, and
[`inForceVersion` went back](../decisions/in-force-after-a-takeover.md). One more gave up at a load average of about 500, when a
restarted controller was not ready within three minutes. Trying the API by hand found two others: a refused request with an id like
`unconfirmed-5-1` cancelled a pending rollback, and a capacity above 2³¹ was reported as negative. All four were fixed.

## Tried by hand

At `c171da5`, on labs of five or six switches, by scripts that were not kept. Nothing broke.

| what | on | seen |
|---|---|---|
| `confirmWithinMs` while controllers were killed, paused, cut off and restarted with empty disks | both switches | 877 requests and 296 rollbacks: none early, missed, doubled or to the wrong policy. The latest was 8.8 s late |
| Reads of the fabric, the tenants and the epoch from every controller, meanwhile | both | None of 985 was stale |
| A switch with 5,000 ports in use, through an agent's restart, a deleted entry and a reboot | both | It forwarded after each, and the restart rewrote nothing |
| The same with 65,000 ports and as many rules | built in | The same, in the heap that [the agent's page](../../docs/agent.md) asks for |
| Edits of the fabric while agents restarted beside damaged tables | both | All 12 were repaired, and no commit was refused |
| A full table of ports, so that surveys were declined, across restarts of the agent and the leader | Open vSwitch | Right within a second of making room, four times |
| A revoked token at a leader, and at a follower, that was cut off | built in | Neither answered a read after the cut |
| The audit trail; a watch from before a restart; `hitless demo` | built in | 15 entries were in the file within 196 ms; `missedSome`; passed |

## Overload

One run each, on 14 cores that nothing else used, of a machine whose others were busy ([all of them](../decisions/overload-measured.md)). Times are in ms.

| | goal | run | result |
|---|---|---|---|
| At twice the capacity: done each second; time-outs | 90%; 0 | `ramp`, 48 switches | 2,051 a second at best, and 1,806 (**88%**) when offered 5,000. None timed out |
| Other tenants' p99 beside 24,000 commits in 4 s | twice the usual | `flood`, 48 switches | **1,836 against 68, a miss** |
| The same beside the costliest requests; beside a fabric edit | twice the usual | `gray`, 240 switches | **980 and 352 against 126, misses** |

The runs below are from before the fair queue. On a shared 32-core machine with a load average of 50 to 200, and 25 to 40 for `flood`, unless it says otherwise. Times are in ms.

| | goal | run | result |
|---|---|---|---|
| A change that fits on 499 of its 500 switches is refused | 1,000 | `pressure`, 600 switches | 20 of 20 refused, and no other commit wrongly. The slowest refusal of any kind took 190 |
| Of two that race for room, one wins | | the same | 60 refusals in 60 races |
| From in force to collected, p99 | 1,000 | the same | 619 |
| The same at 500 commits/s, with the leader killed | 1,000 | [`burst` at full size](benchmarks.md), one run with builds beside it, and one on a quiet machine | 983 and **1,350**, of which 500 are the grace period. On a slower machine that the burst overloads, **1,380 to 1,670** |
| Other tenants' p99 beside a dead switch, a slow one and a tenant at 50 commits/s | twice the usual | [`fairness`, 240 switches](benchmarks.md), three seeds, on a quiet machine | 34 against 47; 32 against 47; 33 against 52 |
| The same on the shared machine | | 48 switches, two seeds | 357 against 390; and **515 against 219, a miss** |
| 24,000 commits in 4 s from 900 tenants | no collapse | `flood`, 48 switches | Each committed within 15.1 s. The other tenants' p50 over the next 50 s was 9, but their **p99 was 8,226** |

In both shared `fairness` runs the machine's load changed by more than the margin. They were made at `b7352d6` and `7816f1a`, `pressure` at the second, and `flood` at `a6cf8d3`.
These differ in how they [admit commits](../decisions/admitting-by-delay.md). [Every run of `pressure` and `chaos`](lab-runs.md#pressure-and-chaos) is listed.

Table use and uncollected rules in that `pressure` run; every [report](../../docs/lab.md#the-report) has these plots:

![Table use stays level, with the fullest table between 98 and 100%](plots/table-use.svg)

![Uncollected rules peak below 6,000 and return to 0](plots/uncollected-rules.svg)

## The long run of the simulation

All 100,000 seeds from 9,600,001 to 9,700,000 passed at commit `cb6e9ab`, and every path was reached:
15,445,591 bundles judged, 6,722,789 commits made, 10,317,833 commits submitted, 1,267,442 faults, 29,050,623 packets sent.
That was before the simulation had restores, marks, identities, wrong clocks or the flow monitor.

The two runs of 100,000 before it had three failing seeds, which now pass. Two were bugs, listed [below](#bugs-found). In 9,081,694 the test was wrong: it demanded
that a move off a dead edge be answered at once, though only that edge's pin kept it from fitting. It now demands that such a move commit once the edge is evicted.

## Fuzzing

`scripts/fuzz DURATION [CLASS#METHOD...]` lets Jazzer search, one target at a time. What it finds is saved beside the
test, and `./check` replays those inputs, and the valid ones that each search starts from. The last search, on a busy
machine:

| input | must end in | test | inputs tried |
|---|---|---|---|
| HTTP and gRPC requests, to a real controller | an answer or a refusal with a message; commits still flow | `ApiFuzzTest` | 60,155; 112,666 |
| Orders, to an agent's core | one answer each; it still knows its tables | `StreamFuzzTest` | 275,119 |
| Reports, to three controllers' cores | the next, honest agent gets the commits | `ReportFuzzTest` | 19,629 |
| OpenFlow messages and frames, to the switch | whole answers; a refusal changes nothing | `FuzzingTest` | 104,109; 153,126 |
| One member's Raft log, its metadata and its RocksDB snapshot: flipped, overwritten, cut or deleted | it stops and says what to do, or has every record | `DiskFuzzTest` | 430 |
| A backup, likewise | it is refused, or has every record | `DiskFuzzTest` | 1,096 |
| The config file; certificates and keys | they work, or the error says what is wrong | `SettingsFuzzTest` | 21,661; 25,254 |
| The agent's epoch file; the audit trail | no other line is lost | `FenceFileTest`, `AuditFileTest` | 21,176; 38,003 |

These are searches of minutes, and [shallow for a member's disk](../decisions/fuzzing.md). Calls that change the members or
take a backup are left out, and so are the streams between controllers, which get only random bytes (`HostileInputTest`).
A damaged line of the epoch file is skipped with a warning, and rule 8 covers for it as for a lost disk.

## Bugs found

| bug | found by | guarded by |
|---|---|---|
| With five voters, a committed entry could be lost: a member voted, lost its disk, and passed the start gate with an older term while the absent candidate was still collecting votes | the gate's trial, 1 in 40,000 | `StartGateTest.anAbsentMemberMayStillBeCountingAForgottenVote` |
| Installing a snapshot dropped repairs that were under way, so a damaged slice stayed damaged until the next epoch | reading the code, then `SETTLES` once snapshots were a fault of their own | `RepairTest.aRepairOutlivesASnapshot` |
| A rollback of an unconfirmed commit that could not be done was tried every 10 s for ever, and would have struck whenever the obstacle went | `SETTLES`, 7 of 3,000 seeds | `RollbackTest.aRollbackThatIsRefusedIsGivenUpWithAnAlarm` |
| A backup with a damaged manifest was restored, without a word, as an earlier or an empty ledger | fuzzing | `DiskFuzzTest.aBackupWhoseManifestIsCutShortDoesNotRestoreAnEarlierState` |
| An unknown gRPC call got an HTTP 405, which a client takes for an unknown outcome and retries | fuzzing | `ApiFuzzTest`, input `unknown-call` |
| A damaged `admin.sha256` gave an error that didn't name the file | fuzzing | `SettingsFuzzTest` |
| A snapshot with a damaged manifest opened as an earlier state | damaging files | `BadDiskTest.aDamagedFileStopsTheStart` |
| A deposed leader's step-down held up every vote for 5 s | the log's tests | `ReplicatedLogTest.aDeposedLeadersReplicatorsNeverWaitForItsLock` |
| A follower [committed a deposed leader's first entry](../decisions/first-entry-committed.md) | a first start on a busy machine | `InboundRaftFilterTest` |
| A paused candidate could count a vote for longer than the start gate outwaits it | reading the code | `VotingWindowTest` |
| A leader that was still warming up left a paused controller's shards unserved for 8 s | the lab | `MembershipTest.aLeaderThatIsNotAtWorkYieldsToTheMemberThatIs` |
| Starved controllers [moved shards to and fro](../decisions/starved-machine.md) | the lab | `HealthMonitorTest` |
| Controller and agent spun when a switch declined its survey | Open vSwitch with a small table | `RepairTest.aSwitchThatDeclinesSurveysIsAskedSeldomAndRebuiltOnceItAnswers` |
| Three tenants that queued for a dead switch could get all others shed | testing overload | `QueueTest.tenantsThatQueueForADeadSwitchAreShedBeforeTheOthers` |
| Empty tables were [refilled too slowly](../decisions/refilling-tables.md), and each refill searched all tenants | power loss | `RebuildTest`; `RepairTest.theLedgerKnowsEachSwitchsTenantsWithoutASearch` |
| Two releases side by side would have [disagreed on a begin](../decisions/format-levels.md) that took a table's last row | reading the code | `TableUsageTest.theLastRowOfTheVersionsTableIsKeptForDeletes` |
| After a takeover, a lookup could take `COLLECTED` back | reading the code | `CollectionTest` |
| A version was said to be in force at an evicted edge that stamped a collected version [in between](../decisions/fewer-flips.md) | `IN_FORCE_IS_TRUE`, 1 seed of 100,000 | `BystandersTest.anEvictedEdgeThatMayStampACollectedVersionIsNoBystander` |
| An unconfirmed commit was undone up to 10 s late if another had just been undone | `SETTLES`, 1 seed of 100,000 | `RollbackTest` |
| A quiet link never noticed that its other end had lost power | power loss | `SilentDeathTest` |

A seed stops reproducing a bug once the code around it changes, so each is guarded by a test instead.

## Real traffic

One run of `645155e`.

```
                                                  hitless     in place
path flips, for each of two tenants                   338          339
packets sent                                      315,284       17,337
packets lost                                            0        2,061
pings                                              27,966        4,914
TCP bytes                                     269,076,000    6,300,000
TCP transfers intact, of two                            2            2
frames with forged tags                            23,572        3,103
frames that reached another tenant                      0            0
```

One run, on a busy machine. A path flips as soon as the hosts have seen the last flip, which is the worst case for
updates in place. They are made by one atomic bundle for each switch, leaves first.

## Installing

The installation, the renewal of certificates, the change of authority, and backup and restore were followed on systemd 252, in
four containers with a network namespace each: three controllers, and an agent beside Open vSwitch.
[An entry in the project's journal](../decisions/first-install.md) has what happened. Separate physical hosts were not
tried.
