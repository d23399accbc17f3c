# The promises, and what holds them

What the README, [ARCHITECTURE.md](../../ARCHITECTURE.md), these pages and the API's description claim, each with the check
that holds it. The claims were listed from those documents, by someone who wrote none of the system, and matched to Java
tests by the tests' names. Names in `snake_case` are the [audit](../../docs/audit.md)'s, those in `CAPITALS` are the
[simulation](../../docs/testing.md#the-simulation)'s, and the others are Java tests. The [checker](../../docs/lab.md#the-checker) and the simulation
judge the five promises too. **Unchecked** means that nothing in `./check` or the audit would notice if the claim were
false; some of those were [tried by hand](early-runs.md#tried-by-hand). The [glossary](../../docs/glossary.md) explains the words.

## The five

| promise | check |
|---|---|
| 1. A packet is handled under exactly one committed version | `one_version_per_packet`, `in_force_at_every_edge` |
| 2. An acknowledged commit survives any crash, and takes effect | `one_outcome_per_request`, `commits_take_effect`, `tables_end_exact` |
| 2. One that was never acknowledged takes effect everywhere or nowhere | The same, with `one_version_per_packet`, on requests that the audit abandons |
| 3. Versions take effect in commit order | `versions_follow_commit_order`, `packets_follow_commit_order` |
| 3. A refused or timed-out commit leaves the previous version in force | `one_version_per_packet` and `reads_are_linearizable`: no packet or read may show a refused request's rules |
| 4. Failover, upgrade and agent restart remove no committed rule | `committed_flows_stay`, on samples; the checker sees every bundle |
| 4. …and drop no packet on an uncut path | `no_loss`. It rests on a packet crossing the fabric within the grace period: 500 ms, or [up to a minute](../../docs/overload.md#silent-switches) while a switch or link on its way is slow to answer or silent. `StalledSwitchTest`, `HeldUpPacketTest`, `KnownCablingBugsIT` |
| 5. A switch rejects every write from an older epoch | `older_epochs_are_rejected`, by the agents' own logs, in the long form also after an agent's disk is old or empty. The audit fails if no stale order arrived. `FenceTest` |

Each of [the twelve rules](../../ARCHITECTURE.md#the-twelve-rules) has a [planted bug](../../docs/testing.md#planted-bugs) that `./check` must catch.

## The API and the formats

As [api.md](../../docs/api.md) and [formats.md](../../docs/formats.md) describe them.

| claim | check |
|---|---|
| Any controller answers, and reads are linearizable | `reads_are_linearizable`, for a tenant. No answer takes a commit's state back (`HandoverTest`, the simulation); at format level 4 [a read may get a 503](../../docs/api.md#limits) instead (`FirstLevelHandoverTest`). **Unchecked** for the cluster, the fabric and the lists |
| A request id, repeated or hedged, has one outcome | `one_outcome_per_request`, `contract.test_commits` |
| A large change is sent again only if the owner doesn't have it, and a repeat by id never gets another change's outcome | `CallByIdTest`, `HitlessClientTest`, the simulation |
| A cancelled commit never takes effect, a cancellation loses to a commit recorded before it, and the rest of the wave goes on | `CancelTest`, `contract.test_queue`, the simulation |
| A token lists and cancels only its own tenants' commits | `QueueApiTest`, `AccessTest` |
| Another change under it gets `REQUEST_ID_REUSED`, whether the first is queued, under way or decided | `ReusedIdTest`, `CommitRequestsTest`, `contract.test_commits`, the simulation |
| One wrong clock ends no request id, time-out or confirm window early, and its controller has no shards | `WrongClockTest`, the simulation |
| A tenant's history and request ids are bounded in bytes | `ArchiveTest`, `RetentionTest` |
| A request id is remembered for a day; history for 25 hours and 100 versions, or as [configured](../../docs/ledger.md#what-grows) | `ArchiveTest` and `RetentionTest`, on a made-up clock; `ControllerCommandTest` |
| `IN_FORCE` holds for every packet that enters afterwards | `packets_follow_commit_order` |
| …also at the edges that it doesn't wait for, when a tenant has more than 16 | `in_force_at_every_edge`, in the long form; `IN_FORCE_IS_TRUE`, `BystandersTest` |
| Neither it nor `COLLECTED` is reached while a switch of the tenant is known to be wrong, or a removed edge's link is open | `SwitchInDoubtTest`, `RemovedEdgeTest`, `IN_FORCE_IS_TRUE` |
| `COLLECTED` means that the old rules are gone; an emptied tenant leaves nothing | `contract.test_changes`, `tables_end_exact`, `COLLECTED_IS_TRUE` |
| Committed, refused and unknown are never confused; faults cause no refusal within the time-out | `one_outcome_per_request`, `refusals_are_deserved` |
| Fields, JSON types, `baseVersion`, `validateOnly`, `wait`, `?version=N`, `?policyOnly`, pages of one version | `contract.test_commits`, `contract.test_reads` |
| Deletes first, later put wins, `replace`, identity, ambiguity, one tenant to an attachment | `contract.test_changes` |
| Matching, priorities, DSCP, hairpins, loops, tenants kept apart, the address on delivery | `contract.test_forwarding` |
| Bad input is refused by name; unknown fields too | `contract.test_bad_input`, `HostileInputTest`, `ApiFuzzTest` |
| gRPC and HTTP serve the same calls; OpenAPI and reflection describe them | `AccessTest`, `DescriptionsTest`. The audit uses only HTTP |
| A commit under way names the switches that it waits for | `CommitApiTest`, `OperatorIT` |
| A commit is [answered at its `timeoutMs`](../../docs/api.md#when-the-answer-comes), whatever has stopped | `DeadlineTest`, `LateAnswerTest`, `UnknownTokenTest`, `FrontDeadlineTest`. **Not always true** while a refusal is slow to be recorded, a huge body is being read, or a new controller is starved (U8) |
| History, diff, watch, rollback | `CommitApiTest`. `WatchTest` for `missedSome` |
| `confirmWithinMs` outlives any controller, no other tenant can take what its rollback needs, and a rollback that is overdue or can't be done raises an alarm; no client can use a rollback's request id | `OperatorIT`, `RollbackTest`, `TableUsageTest`, `CommitApiTest` |
| A change of 200,000 rules commits; a body over 128 MiB is refused | `ControllerProcessIT`, `HostileInputTest` |
| The limits of 1,000,000 items and of an hour's `timeoutMs` | `EncodingsTest`, `CommitRequestsTest` |
| What `/v1/floor` measures | **Unchecked** |
| A controller is ready only once the agents have connected, or it has waited long enough; after a restart, no commit's time runs before that | `ArrivalTest` |
| The Java client and the command line ride out a crash or a pause, and don't multiply the load | `HitlessClientTest`, `HedgeBudgetTest` |

## Full tables, silent switches, a changing fabric and overload

As [overload.md](../../docs/overload.md) describes them.

| claim | check |
|---|---|
| No table overflows; what can't fit is refused, naming the switch; what will fit after collection waits | `contract.test_commits`, `refusals_are_deserved`, `TABLE_BOUNDS` |
| Deletes work on a full table | `contract.test_commits`, `TableUsageTest` |
| Of two commits that race for room, one wins | `SwitchTroubleIT`, `TableUsageTest` |
| An unchanged switch is not waited for, even after a commit has failed on it, [up to bounds that an eviction lifts](../../docs/overload.md#silent-switches); a silent edge pins; eviction frees | `SwitchTroubleIT`, `SilentSwitchTest`, `FailedCommitTest`, `LeftoversTest`, the simulation |
| A tenant can be moved off a dead switch, which catches up when it returns; a timed-out commit never shows | `SwitchTroubleIT` |
| Switches and links are added, drained and removed, and capacities changed; removing what a policy uses is refused | `SwitchTroubleIT`, `CommitApiTest`, `ValidationTest` |
| A tenant has at most 32 live versions | `CollectionTest` |
| A busy tenant's commits share a wave; a switch whose slice doesn't change is not written to | `CommitTest` |
| Wide waves queue, but not for ever, and small commits pass them | `WindowTest`. The long audit fails if none queued |
| Overload is a 503 with a time to retry, and no one tenant takes all the room | `OverloadTest`, `QueueTest`; the simulation's `QUEUE_IS_FAIR` |
| The limits on queued commits, calls and bodies | `QueueTest`, `OverloadTest` |
| What is let in under overload commits in time; what would miss its deadline gets a 503 | `QueueTest` and the simulation's `QUEUED_COMMIT_IS_ANSWERED`, on made-up clocks. **[Not always true](../../docs/overload.md#overload)** on a starved machine |

## Agents and switches

| claim | check |
|---|---|
| A takeover or a new agent rewrites nothing | `untouched_flows_are_not_rewritten`, `QUIET_HANDOVER`, `TakeoverTest` |
| An agent may be paused, or lose its disk, while its switch forwards on | The long audit |
| An agent's upgrade refuses no commit | `UPGRADE_REFUSES_NOTHING`, `AgentUpgradeTest`, `WeakSwitchIT` |
| A replaced agent exits, and can't write even if it was paused | The audit's agent upgrade, `TakeoverTest` |
| A rebooted switch is rebuilt within 5 s, without a mix | `no_loss` (which allows a second more), `one_version_per_packet`. **Not true** [when all reboot at full size](many-machines.md#all-hosts-at-once-at-full-size) |
| Rules changed behind an agent's back are put right | The audit's tampering, `DriftRepairTest`. `RebuildTest` for the rate of a rebuild |
| The agent leaves others' tables alone, says what to fix in a bridge, and confirms only what packets see | `OpenVswitchTest`, on the dummy datapath. **Unchecked** on the kernel's datapath and on hardware, and so is the warning of a table limit below the capacity |
| An agent on a wrong bridge, a spare or a clone is turned away, [with two limits](../../docs/fabric.md) | `RIGHT_SWITCH`, `IdentityTest`, `IdentificationTest`, `IdentityIT`, `WrongLinkTest` |
| A revoked certificate loses its connections and gets no new ones | `CertificateRevocationTest`; `IdentityIT` for a controller with an old disk. `StolenCertificateTest` for the ledger's port, at a start and with an empty disk. `StolenControllerTest`, `AgentsHearOfRevocationsTest` and `KnownAgentBugsIT` for a controller's at the agents |
| Every attachment may be on a port of its own | `AgentServerTest`, with 4,200 ports |
| Only IPv4 with an attachment's VLAN gets in; a loop ends with the time to live | `SliceFlowsTest`, `contract.test_forwarding` |
| A host can't forge a tenant or a version; Linux hosts lose nothing across flips and failovers | `RealTrafficIT` |
| The built-in switch behaves like Open vSwitch | `Conformance`, `DifferentialTest`, and the audit on both |
| Its commands, traces and feeds | `SwitchProcessTest` |
| An agent follows the announced list of controllers, and stops if it can't keep its epoch on disk | `AgentServerTest` |
| Agents don't crowd a controller that is away with dials | `ReconnectPacerTest`, on a made-up clock |
| How much heap an agent needs | **Unchecked** |

## Controllers and their disks

| claim | check |
|---|---|
| Nothing acknowledged is lost with a minority of old or empty disks, or when all are killed | The audit's faults, `OldDiskTest`, `StartGateTest` |
| A record counts only once a majority has it on disk | `PowerLossTest` and `PowerLossIT`; [on separate machines](many-machines.md#power-loss), by hand |
| A controller may be paused for any time, and rejoins by itself | The audit's zombies, of up to 90 s; `ZombieIT` |
| SIGTERM hands over first | `ControllerProcessIT`; the long audit for the promises meanwhile |
| A controller warms up without leaving a trace, and passes the leadership on if elected meanwhile | `RehearsalTest`, `MembershipTest`. That it skips the warm-up when it is needed is **unchecked** |
| A controller that is stuck, behind or slow to sync gives up its shards and the leadership, and a starved cluster moves nothing | `HealthMonitorTest`, `SickControllerTest`, `ToleratedSilenceTest`, and the simulation's `HealthTrial`. It has [limits](../../docs/ledger.md#unfit-controllers) |
| A full or damaged disk stops that one controller, and a leader whose disk hangs makes way | `BadDiskTest`, `DiskFuzzTest`. The reserve of 64 MiB is tested only at a start |
| A forced start spreads, and still needs a majority | `StartGateTest`, `OldDiskTest`, `ForceStartTest` |
| Members and listeners are added and removed, but never the majority | `MembershipTest`, `MembershipApiTest`, `MembersIT` |
| No member votes, stands or answers on a list of members that it has not caught up from | `MemberListTest`, `OutdatedMembersTest`, `ChangingMembersUnderFaultsTest` |
| A ledger that went back in time writes to no switch that saw what it lost, across restarts too. Several such switches hold the cluster | `QuarantineTest`, `QuarantineIT`, `MarksTest`; the simulation's `LOST_COMMITS_ARE_NOTICED`. [Not while all of them are silent](../../docs/ledger.md#a-ledger-that-is-behind-the-switches) |
| One agent's epoch, however high, stops only its own switch, until it is released | `QuarantineTest`, `QuarantineIT`; the simulation's `ONE_AGENT_STOPS_NO_OTHER` |
| A restore waits to be confirmed | `ControllerProcessIT` |
| A backup starts a new cluster; a damaged one is refused | `SnapshotTest`, `ControllerProcessIT`, `DiskFuzzTest` |
| No packet sees both policies during a restore, and none is dropped where there is room | `RestoreIT` with real frames, and the simulation under faults |
| No tenant number or version is used twice, also after a restore or a forced start. | `RestoreIT`, `RestoreTest`, `OldDisksTest`, `ForceStartTest`, and the simulation. For versions, [not while old disks go unnoticed](../../docs/fault-model.md#it-needs-an-operator) |
| The links to a switch are closed from its entry, or a restore without it, until it is reconciled | `DistrustTest`, `RestoreIT`, and the simulation |
| A link on which another port than the fabric's answers is closed, and nothing over it is `IN_FORCE`. Silence closes none | `CablingChecksTest`, `OpenVswitchCableTest`, `WrongLinkTest`, `KnownCablingBugsIT` |
| The log and the store stay bounded | `SnapshotTest` and `ArchiveTest` for the trimming. The sizes are only [measured](../../docs/ledger.md#what-grows) |
| The format level rises only when asked, and every node understands it | `MembershipApiTest`, `LedgerTest`; not with two real builds |
| Two releases run side by side | `RollingUpgradeIT`, between two builds [that hardly differ yet](changed-tests.md#looser-and-left-so): there is only one release |

## Security

| claim | check |
|---|---|
| Only members connect, and an agent speaks only for its switch | `MutualTlsTest`, `HostileInputTest`; `ReplicatedLogTest` for the ledger's port |
| Each role may make exactly its calls; revocation; the audit trail and its bound | `AccessTest`, `contract.test_reads`, `AuditFileTest`, `AuditTrailTest`; `MutualTlsTest` for the first admin token |
| Certificates and the authority are replaced without a restart | `ControllerProcessIT`, `MutualTlsTest` |
| Metrics name no tenant | `DescriptionsTest` |
| A revoked token does nothing: by a call opened earlier, by a waiting commit, at a controller that lags or has an old disk, or after a restore | `RevocationTest`, `RevokedTokenTest`, `LostRevocationTest`, the simulation |
| No caller can take all of a port's connections, calls or memory, or the process's files | `OverloadTest`, `FileLimitIT`, `FairSharePoolTest`, `LargeResponseLimitTest`, `HostileInputTest` |
| Tokens, backups and the audit trail are in private files | `OperatorIT` |
| The ledger holds only a token's hash | `AccessTest` |
| A change is in the audit trail before it is begun, and its success or refusal before it is answered. A denial waits 0.4 s for its entry | `AuditTrailTest` |
| An automatic rollback's entry is on disk within about 200 ms | **Unchecked** |

## Tools

| claim | check |
|---|---|
| A [network file](../../docs/networks.md) compiles to what it says, and a mistake in it is named | `CompilerTest`, `MistakesTest`, `OperatorIT` |
| [The commands](../../docs/cli.md) and their exit codes; a saved plan is refused once it is stale | `OperatorIT`, `HitlessTest` |
| The web page shows a cluster of full size | `WebPageIT` |
| The archive runs; each alert uses metrics that exist, and has an entry in the runbook | `ReleaseIT`, `DescriptionsTest`. That an alert fires is **unchecked**; each was [tried by hand](../decisions/first-install.md) |
| The same seed gives the same workload, and the same simulation | `GeneratorTest`, `SimulateCommandTest` |
| The lab does every kind of fault, and fails a run that loses rules | `ChaosIT`, `PowerLossIT`, `LabIT` |
| [The checker](../../docs/lab.md#the-checker) finds what its page lists, and excuses nothing else | Its `ProbesTest`, `CommitsTest`, `SwitchesTest`, `RacesTest` and `ExcusesTest`; `InPlaceUpdatesIT` on real updates in place |
| [The tour](../../docs/getting-started.md) goes as its page says | `OperatorIT` follows the page, but for killing and restarting a controller |
| The commands that the guides' examples show exist, with those options; logs can be JSON | `DocumentedCommandsTest`, `JsonLogsTest` |
| `hitless demo`, the systemd units, and a lab on several hosts | **Unchecked**. [The installation](../../docs/install.md) and [several hosts](many-machines.md) were tried by hand |

## Speed

**Unchecked**, on purpose: tests never assert on speed. Latency, failover time, collection time, the time to a refusal,
fairness and memory are [measured](benchmarks.md).
