# A second look at 0.8.0

A model that wrote none of the product read the judges that had had no second reader, tried what only its authors had tried, and ran the audit under load again.
It had three to seven cores of a crowded machine. The numbers are those of [the list of promises](../../docs/promises.md). "Held" means only that these runs saw nothing.

## Second readings

| change | verdict |
|---|---|
| `RIGHT_VERDICT` behind confirm windows | **It was looser than the manual,** since any version that had ever had a window excused a refusal. Now the named window must be open when the refusal is recorded, and at most 4 s past its length. The earlier strict try failed because it looked at each later answer, and not at the record |
| `DriftWatch`, for BFD on an unproven link | The agent does leave those entries out. **The excuse outlasted the closing entry** if the switch rebooted or a stranger removed it. It now ends then |
| The bound of the trial `ISOLATION` | **It allowed 15.5 s,** and P179 says 15. It is now 15. The return's 5 s are the lab's, and the 16 s more after a storm are within P181 |
| `UnprovenStartTrial`, 20 ms before the ledger goes back | The judge is unchanged. The trial no longer has an order land in the instant of the rollback, which no real restart is quick enough for. An order that is held up for longer is still judged |
| `FileCommitTest`, 214 lines fewer | That was `4fa96eeb4`, before 0.7.0, when files stopped being refused for blocks (P101). `BlocksTest` and `RandomFilesOverBlocksTest` have those cases, and judge packets, which is stricter |
| `Exchange` | The same checks. It notes an order when it is delivered, so an answer to an undelivered one now fails too |
| `AgentWarmUpTest` | Stricter: it counts the writes |
| `AccessTest`, `MachinesTest`, `LiveWebPageIT` | As strict, and changed as the manual did (P64, P198, P176) |
| `IsolationIT`, `IsolationMeetsOthersIT`, and `HeldFault` in `b86a68762` | As strict. They wait for the same conditions, and assert that the fault has lasted until then |
| The audit's `may_lag` and `awaits_switches` | They excuse what P176, P181 and P131 allow, and no more |
| The audit's excuses for isolation | Each needs an isolation with a cause. One is wider than the promise: a spine that stands still for over 10 s excuses the underlay's packets for as long, as on Open vSwitch any paused switch does |
| `forgeries.mix` | It forges a DSCP that no version has, which is easier to notice than a mix that looks like another version. The other forgeries cover a wrong version |

The runs below showed three more faults of the audit. It took a token for revoked only after a 200, and so judged nothing after a lost answer and a 404.
Two forgeries could pick a packet whose loss is no finding: one beside a planned isolation, and one from an endpoint to itself.

Changes that came later that day were read too.

| change | verdict |
|---|---|
| The simulation's `Paths`, `Intent`, `SliceWatch` and `Traffic`, for the trial `EDITS` | No looser for any older trial. In that trial the tables' judge only counts an attachment's flows for addresses, so a wrong address shows only if a probe meets it |
| The set-up of `NetworkCommitTest`'s leases | The assertions are the same |
| `SurveyPaceTest` | As strict for a new level. After a handover it pins the slower pace, for which no promise names a time |
| `IsolationTest`, for 8-T3 | Stricter. It asserts what the known bug's test only noted, with a neighbour that is really blank |
| The checker's `Crossings` | A probe without peers is judged as before. One that crosses may have met any version of the peer that was possible, as a reply or not |
| The argument for K11 | It holds |
| The argument for K12 | It is a trade-off. To demand `--lone-controller`, with an upgrade step, would close the case |

## What was found

| id | what it takes | what happened | outcome |
|---|---|---|---|
| 9-T6 | A switch is isolated on Open vSwitch | Packets still got into it, and met two versions (P1, P181) | [Fixed](../bugs/lease-kept-a-closed-link-open.md) |
| 9-T4 | `switch isolate` of a mute spine, or `isolateSilent`, while that is the last way | It was taken out, which cuts all hosts off (P183). Only a switch with an agent was checked | Fixed. A silent switch is a way until all of its links are down |
| 9-T1 | A running machine's endpoint changes from `port` to `interface` | The answer was `IN_FORCE`, and the machine was cut off for 12 s (P8) | Fixed, and its script has passed since |
| 9-T2 | An endpoint names its `interface` on an adopted switch | It was never served, since the patch port has another id (P202) | Fixed. It works once the switch is complete, and `adopt` refuses it until then |
| 9-T7 | One commit of a token misses its deadline in each 10 s | That token's true conflicts over attachments were answered with a 503 (P30) | Fixed, by taking that 503 out |
| 9-T3 | Both hubs of a hall are gone | The status had no alarm, though it has one for a single hub | Fixed |
| 9-T5 | A hub's certificate is revoked | The command warned that nothing uses it | Fixed |

The load found 9-T6 and 9-T7, and reading or plain use the others.

**A wrong guess.** A dead switch's link was shown as up, which looked like BFD that had not come back after an isolation. The built-in switch notices a dead process only by a lost frame, and that link had no traffic.

## What held, by script

- **Interfaces,** on Open vSwitch: two with one id, ids that swap between tenants, a numbered port at a named interface's number, a new number after a restart, an id that passes to another tenant, and killed and upgraded agents.
- **Edits across a restore:** the lost ones were undone and could be sent again under their ids, and a copy of the lost file was refused. Rollbacks and a confirm window kept the right machines across the skipped versions.
- **Hubs:** with one dead, the hall moved to the controllers and back, and the leader was killed. Both were gone for 90 s, beside a guard and a commit. A revoked hub stayed revoked across a restore. No probe was lost.
- **The rehearsal,** in a fabric of 104 switches of which four ran: another controller was killed or stopped during it, and the rehearsing one was stopped, killed, paused and backed up. No commit took over 0.5 s, and the next rehearsal removed what a kill had left.
- **Packed commits,** by the command line: a token's ports and quota, an ambiguous rule and a full table were refused as in JSON, and the same change in JSON got the first outcome.
- **Edits of the fabric:** spines were drained, removed and entered again, beside a killed leader and a killed agent, with no probe lost.
- **A peering,** on Open vSwitch: through new agents, explicit paths, a block, a restore and a reboot of its switch. A peer that was replaced while the switch was isolated got no packet in. If that switch is mute, the peering's end is `COMMITTED` with it pending, and packets pass until it is back.
- **Ended leases,** on Open vSwitch: a renewal was refused after a rollback, an automatic one, a change in JSON, a move and a new agent.

Y3 to Y7 and Y9 were only read. Nothing was tried of Neutron's driver, the kernel datapath, or a guard or a commit during `hitless-restart-ovs`.

In an idle lab of Open vSwitch, BFD goes down and up every 3 s, and the status then has an alarm. Under load it rarely does. Dummy ports probably send only when the daemon's main thread wakes, but that was not shown.

## The load

Each is `python3 -m audit.load --network-files --quick-compiler --seed SEED`. Built-in switches had `--rate 15 --probe-rate 500`, and Open vSwitch `--rate 12 --probe-rate 400`.
*Absences* stands for `long-mute,dark,dark-intact,planned-reboot,urgent-deny`.

| seed | build | cores | more arguments | faults, versions, probes | verdict |
|---|---|---|---|---|---|
| 81001 | `1c535f9c7` | 3 | `--forge --seconds 120 --gap 1.5 --faults all,-flood,-starve` | 69, 1,106, 178,615 | **Failed,** see below |
| 81002 | `1c535f9c7` | 7 | `--forge --hubs --seconds 120 --gap 2 --faults` absences`,hub-kill,hub-pause,hub-cut,hubs-gone,agent-kill,agent-upgrade,reboot,zombie,pause,handover,kill,cut-control,hang,tamper` | 19, 1,847, 82,307 | **Failed,** see below |
| 81003 | `1c535f9c7` | 5 | `--forge --dataplane ovs --seconds 130 --gap 2 --faults` absences`,agent-kill,agent-pause,agent-upgrade,reboot,zombie,pause,handover,kill,cut-control,hang,tamper,cut-link,evict` | 20, 1,398, 64,976 | No finding, and **one forgery missed.** No switch was isolated |
| 81004 | `1c535f9c7` | 5 | `--forge --dataplane ovs --seconds 110 --gap .6 --faults` absences`,handover` | 22, 1,281, 54,207 | **Failed:** 9-T6 |
| 81004 | `283032d95` | 7 | The same, without `--forge` | 22, 1,639, 54,410 | Passed, with the fix |
| 81005 | `283032d95` | 7 | `--forge --hubs --dataplane ovs --seconds 120 --gap .9 --faults` absences`,hub-kill,hub-pause,hubs-gone,evicts-after-refusals,fails-on-silent,agentless-spine,blank-leaf,blank-spine,drains-beside-cut,zombie` | 61, 1,629, 73,241 | **Failed:** 9-T7, and see below |
| 81006 | `9760882aa` | 7 | `--dataplane ovs --upgrade-from` a build of `a9b126d8`, `--faults none --seconds 1` | 28, 4,636, 174,521 | **Failed:** 9-T7, and see below |
| 81007 | `ba3cc6625` | 7 | `--hubs --dataplane ovs --seconds 100 --gap .9 --faults` absences`,hub-kill,hub-pause,hubs-gone,agent-upgrade,kill,zombie,handover` | 41, 1,383, 68,963 | Passed, with a dark and an urgent isolation |
| 81008 | `ba3cc6625` | 7 | `--forge --seconds 100 --gap .9 --faults` absences`,agent-kill,agent-upgrade,reboot,cut-control,kill,pause,zombie,handover,cut` | 36, 1,371, 61,888 | **Failed,** see below. No forgery was missed |
| 81009 | `c5ea8e1b1` | 7 | `--hubs --dataplane ovs --seconds 100 --gap .7 --faults` absences`,hub-kill,hub-cut,evict,agent-kill,pause,upgrade` | 57, 1,145, 63,016 | **Failed,** see below |

The order of the faults' names doesn't matter. A build shared the cores of seeds 81002 and 81008, and perhaps of 81001, for part of their time.

**Seed 81001** had far too many faults for three cores: controllers took over 30 s to start, and an agent 19 s. No packet was mixed or leaked, and no answer was wrong.

- 54 probes and 260 hosts' packets were lost at a spine whose agent had yet to start, while the other spine had no agent and two controllers had faults.
- One controller was not ready for 180 s, in which it was killed or stopped five times. 43 commits had no outcome in 7 s. Those were not traced one by one.
- The forged use of a revoked token was missed, by the first fault of the audit above.

**Seed 81002** had two findings, and missed the forged drop.

- A leaf stayed isolated for 11 s after `switch return`, while each spine in turn was mute or off. Any open wave that changed it then kept it out, which [has been mended](../bugs/late-returns.md) since. That this was the cause is reasoned.
- Two packets for that leaf were lost 1.4 s after its return, as one spine's agent came back from a cut and the other's had just started. That is not traced.

**Seed 81005** also lost six packets for a leaf, 1.2 to 1.8 s after its isolation had ended, where the judge allows 1 s. About half of the underlay's packets for it arrived in that time, and a spine had been refilled 5 s before, so that spine may have lacked its route there.
That is not traced. With no such spine, a leaf that had stood still for 14 s lost nothing after its return, in two tries.

**Seed 81006** went to this release, back to 0.7.0, forward again, and raised the level. No packet was mixed, leaked or lost.

- The audit sent `confirmsUpTo` to controllers of 0.7.0, which refuse the field. The judge took each such 400 for the request's outcome, which explains all 121 findings about ids and reads. The audit now leaves the field out until the raise, and has not been run so.
- At the end an alarm rightly asked for `recompile --outdated`, which the audit doesn't run.

**Seed 81008** refilled a leaf 0.5 s late, and lost 26 probes there. Two agents had started on it at once, neither spine had an agent for part of that time, and a build was running. That fits U7.
The leaf was off for 35 s and never isolated, since neither spine kept one agent for long enough to call its link dead.

**Seed 81009** lost 1,259 probes and 72 hosts' packets, in three bursts (9-T8). No packet was mixed or leaked, and no answer was wrong.

| seconds | lost | beside |
|---|---|---|
| 35 to 42 | All between leaf-4 and spine-1 | The leaf had returned from an isolation while that spine's agent was dead, so the spine couldn't open its link. The loss ended when the agent came back. The judge doesn't excuse that, and the manual doesn't mention it |
| 80 to 92 | Between spine-2 and leaf-4, and from 84 s only towards the leaf | The spine had returned from a planned isolation while the agents at both ends were dead. They were back at 81 and 83 s, with empty disks. The last 8 s are not traced, and may have the cause below |
| 99 to 115 | From leaf-3 to spine-2 | The leaf's agent was dead from 86 to 114 s, and the spine's was killed twice. It began 13 s after the leaf's agent died, so that link's lease ran out, though the link was whole |

**Why a whole link loses its lease.** An entry of table 0 at priority 8 clears the bit of an IP frame's source address that says that the sender opened the connection. It also takes a lease's echoes, whose source is the far port's address.
If that address has the bit, as about half do, the echo then matches no longer. Dumps from before the fix for 9-T6 show it: 110 frames met that entry at such a port, and no echo was counted there until the link was closed, which removes the entry.
In another lab, a leaf had no lease for its link to spine-2 after 40 s. So:

- Such a link normally needs no lease, and a cable that is moved while its agent is down goes on carrying packets (P116). That follows from the dumps, and was not tried.
- While it is closed its echoes work, so it needs a lease when it opens again. The agent gives that up after five answers without an echo. If it dies before, the link stops 13 s later. This chain fits the third burst, and was not reproduced.

The cure is to keep echoes and turned BFD away from that entry, or to leave the bit out of their match and of `LeaseEntries.isEchoFrom`. It changes entries of level 10, so it needs a `Feature`. [The first was built](../bugs/echoes-lost-a-bit.md).
