# The promises, one by one

What the brief and the documents promised at `9aeba45`, as listed by readers who wrote none of the system. Each entry is a sentence that a test can hold or
break. "Brief" is the user's brief, and its entries stand at their own strength: an exception in the documents doesn't weaken them. Speed goals are left out.
[promises.md](promises.md) names the project's own tests for the same claims.

A name such as L1 is a bug's, as in the README's known issues and [the journal](../README.md). The verdicts are those of [the check under load](../../docs/audit.md#overlapping-faults-under-load),
and a name such as `mix` is the finding that it would report.

The checks of [the fixes](check-of-0.3.0.md), [the features](check-of-the-features-of-0.3.0.md) and [the last changes](last-check-of-0.3.0.md) of 0.3.0 are later than this page.

**The verdicts are of `a51df92e`,** and rest on [the check at that commit](lab-runs.md#the-check-at-a51df92e). **Held** means only that those few runs found nothing.
They had the drills `old-disks`, `restore`, `stalled-window` and `fine-print`, and no upgrade from the release before. A verdict that rests on another drill, or names a seed below 7001, is of [an earlier build](lab-runs.md#the-check-under-load).
Those of P23, P57, P61, P62, P66, P72, P74, P78, P79 and P82 are wholly so, and those of P13, P29, P56, P60, P65, P75, P81 and P87 in part.
The check can't make all of the README's known issues, which stand whatever it says here.

## What was found

By the latest check:

- **After an outage of the majority, commits are refused for switches that had no fault** (P28, P30). A controller that has restarted votes while it loads the ledger, and vouches for nobody until it has caught up.
  If the agents' lease of 15 s ends before then, they stop obeying the controller that stayed. `9aeba45` has no lease, and passes. It is [fixed](../bugs/countersigning-while-loading.md) since.
- **Other testers of that commit** broke [P38 and P64](../bugs/source-of-another-tenant.md), [P46 and P95](../bugs/moved-member-disowned-itself.md), [P30](../bugs/unused-ports-named.md), and P68 [in two](../bugs/hold-in-a-restore.md) [ways](../bugs/typo-changed-something.md). All are fixed since.
- **A commit is `IN_FORCE` while a removed switch still forwards between its own ports** (P22). Its agent was down. That is K33.
- **Known already:** K2 and U7.

By [the check with every earlier fix](lab-runs.md#with-every-fix):

- **An agent with a new stream obeys nobody while one controller is dead and a second is still starting** (P28, P30). That one voted in the ledger, but [vouched](../bugs/countersigning-while-warming-up.md) for nobody until it had warmed up, which takes up to 10 s.
  It came with the fix of K12, and has been fixed since that check.
- **A restore after old disks can close the links of a spine for 2 s** (P8). That was what was left of U9, and showed in both runs of the drill. It is [fixed](../bugs/restore-closed-open-links.md#the-rest-trust-by-link) since, but for [a narrow window](../bugs/restore-closed-open-links.md#what-is-left).
- **Known already:** K2, the links that an eviction closes, and the cost of the latch.

By [the check before that](lab-runs.md#a-check-with-more-kinds-of-fault):

- **A new link at a silent switch stopped commits that didn't change that switch** (P27, P28, P29). That is [fixed](../bugs/new-link-at-a-silent-switch.md), and its script now passes.
- **Saved flows that are right no longer outlast a restart with the agent down** (P7, P10, P47). That is [the cost of K7's fix](../bugs/saved-flows.md#the-latch).
- **Known already:** K2, K14 and U7, and probably U8.

By [one still earlier](lab-runs.md#the-last-check):

- **The built-in switch crashed when a connection to it opened or closed** (P8, P47, P48, P56), in both runs with it at `a30c8c19`. That is [fixed](../bugs/answer-crashed-the-switch.md).
- **An automatic rollback waits behind a `replace` that is blocked** (P27), for half of its 10 s. That was T6, and is fixed.
- **Known already:** a reboot can take over 5 s (U7), and a foreign write that no agent has seen holds no answer back (K9).

By earlier checks, and fixed since: [a distrusted edge that stayed so](../bugs/edge-always-a-flip-behind.md), [a patient commit that was aborted with hasty ones](../bugs/commits-that-undid-others.md),
[a token that outlived a restore](../bugs/token-outlived-a-restore.md), [two kinds of confirm window that failed](../bugs/windows-that-failed.md), [a declined commit that held up its tenant](../bugs/declined-commit-held-its-tenant.md),
[a restore that closed open links](../bugs/restore-closed-open-links.md), [a roll call on an empty disk](../bugs/roll-call-on-an-empty-disk.md), and [the collapse of the lab's relays](../bugs/relays-wedge.md).

## The user's

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P1 | Every probe is handled under exactly one committed version along its whole path, never a mix. | Brief | K7 | **Held.** `mix`, `early-packet` |
| P2 | An acknowledged commit survives any controller crash. | Brief | L1, K1 | **Held.** `lost-commit` |
| P3 | An acknowledged commit eventually takes effect on every affected switch that is reachable. | Brief | S1, S4, S5 | **Held.** `tables-not-exact`, `never-settles` |
| P4 | A commit that was never acknowledged takes effect everywhere or nowhere. | Brief |  | **Held.** `mix` |
| P5 | Per tenant, versions take effect in commit order. | Brief |  | **Held.** `packet-order` |
| P6 | A refused or timed-out commit leaves the previous version in force. | Brief | K4 | **Held.** `refused-took-effect` |
| P7 | During a failover, an upgrade or an agent's restart, no flow of the committed version is removed. | Brief | S6 | **Held:** `flow-missing`. The cost of the latch remains, and broke it in seed 5804, after restarts with saved flows while the agent was down |
| P8 | Probes between live endpoints on uncut paths are not dropped. | Brief | U1, S3 | **Held** in the last check, also through old disks and a restore: `dropped`. U9 broke it in seeds 5802 and 5808, and is fixed since but for a narrow window. In 5806 [the judge was wrong](../bugs/evicted-while-blank.md). K10, K14 and U7 remain |
| P9 | Once a switch accepts a newer epoch, it rejects every write from an older one. | Brief | S6 | **Held.** `old-epoch`, `agent-came-back` |
| P10 | A new controller or agent takes over the flows that are installed, and reinstalls none. | Brief; README |  | **Held:** `rewritten`. But an agent deletes saved flows that it can't vouch for, as in P7 |
| P11 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | The user | U1, U4, U5 | **Held** for versions, policies and packets: `dropped-after-stall`, `odd-answer`. **Broken** for a refusal's reason, as in P30. K10 remains, and broke it in seed 2007 |
| P12 | A node that comes back with an old or empty disk catches up before it votes or answers. | The user; ledger.md | L2, L8, U6 | **Held.** `switch-epoch-fell`, `lost-commit`, `stale-read` |
| P13 | Data that was confirmed as saved, or that can't be replaced, is never lost. | The user | L1, K1, A2, L3 | **Held.** `lost-commit`, `undone`, `backup` |

## Commits

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P14 | A request id has one outcome, whichever controller is asked and however often, and never commits twice. | api.md |  | **Held** since the fix of K13: `two-outcomes`, `taken-back` |
| P15 | After a refusal, no attempt under that id has taken or will take effect. | api.md |  | **Held.** `refused-took-effect`, `two-outcomes` |
| P16 | Another change under a used id gets `REQUEST_ID_REUSED`, and never the first one's success. | api.md |  | **Held.** `reused-id` |
| P17 | Every accepted change makes exactly the next version, and one sent after another's answer gets a higher one. | formats.md |  | **Held.** `version-order` |
| P18 | A version is the one before it with the deletes and then the puts, or the `replace`, or the policy of `rollbackTo`. | formats.md, api.md |  | **Held.** `wrong-read` |
| P19 | A commit with `baseVersion` is accepted only on that version, and refused for it only on another. | api.md |  | **Held.** `base-version` |
| P20 | A commit that isn't committed by its `timeoutMs` is aborted, and none is timed out before that. | api.md, promises.md | U2, C7 | **Held** in the last check: `committed-late`, `timed-out-early`. C7 remains, and broke it in seed 4002 |
| P21 | A commit is answered by its `timeoutMs`, with how far it has got. | api.md | U8 | **Held** in the last check: `answered-late`. U8 remains, and broke it in most earlier runs |
| P22 | After `IN_FORCE`, every packet that enters is handled under that version or a later one. | api.md | K5, K9 | **Held** for the switches of the fabric: `stale-packet`. **Broken** in seed 7014 between the own ports of a removed switch. K9 remains, and broke it in seed 4804: `in-force-on-drift` |
| P23 | That holds also at the edges that are not waited for, when a tenant has more than 16. | api.md; rule 12 |  | **Held** in seed 5009, with 18 edges: `stale-packet` |
| P24 | After `COLLECTED`, the older versions' rules are gone. | api.md | K5, K9 | **Held.** `not-collected`, `in-force-after-removal`. K5 remains |
| P25 | `validateOnly` changes nothing, and its plan is the true difference. | api.md |  | **Held.** `wrongly-accepted`, `wrong-read` |
| P26 | After `CANCELLED` the change never takes effect, and `ALREADY_COMMITTED` names the true version. | api.md |  | **Held** since the fix of K27: `refused-took-effect`, `two-outcomes`, `cancel-missed` |
| P27 | A commit with `confirmWithinMs` is rolled back after that long, once and no sooner, unless another follows. | api.md |  | **Held.** `bad-rollback` |
| P28 | Faults cause no refusal within the time-out: a valid change commits if a majority and its switches are there. | promises.md | U4 | **Broken** by a script for [an outage that outlasts the agents' lease](#what-was-found), and by K14. No `wrong-refusal`, also while a controller warms up and another is dead |
| P29 | A commit doesn't wait for a switch that it doesn't change, even after a commit has failed on that switch. | README; promises.md | U4, C1, C6, K14 | **Broken** by K14, last in seed 5008: `waited-for-unchanged`. Held beside a switch that declines, and beside a new link |
| P30 | A refusal gives its true reason, and an invalid or ambiguous policy is never accepted. | api.md, formats.md | U5 | **Held** for policies: `wrongly-accepted`. **Broken** in seed 7010, where 14 refusals named sound switches [after an outage of the majority](#what-was-found): `wrong-reason` |
| P31 | `sameAs` joins or repeats the same change, and can do nothing else. | api.md |  | **Held** for a fingerprint that no change has: `same-as`. A true one was not checked |
| P32 | A request id is remembered for a day, history for 25 hours, and the last 100 versions for good. | api.md |  | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |

## Reads

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P33 | Any controller answers, and a read of a tenant, its history, a commit or the list shows all that was acknowledged before it began. | api.md | L2, L8 | **Held.** `stale-read` |
| P34 | So does a read of the fabric, the cluster's epoch or a switch's epoch. | api.md | U6 | **Held.** `switch-epoch-fell`, `stale-read` |
| P35 | `inForceVersion` never goes back. | api.md |  | **Held** since the fix of K13: `stale-read`, `taken-back` |
| P36 | `?version=N`, the history and a diff show what was committed, and all pages of a policy are of one version. | api.md |  | **Held.** `wrong-read` |
| P37 | A watch gives every commit after its cursor, in order and at any controller, or says `missedSome`. | api.md; operator.proto | C5 | **Held.** `watch` |

## Tenants and tables

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P38 | A rule sees only its own tenant's packets, and no packet comes out at another tenant's attachment. | formats.md | K2, K4 | **Held.** `leak`. K4 remains, which the check doesn't make |
| P39 | An attachment belongs to one tenant, and is free for another once no live version has it. | formats.md |  | **Held.** `leak`, `shared-attachment` |
| P40 | The matching rule of highest priority decides, and a packet that matches none is dropped. | formats.md |  | **Held**, for three priorities, addresses and DSCP only: `mix` |
| P41 | A host can't forge a tenant or a version, and no fragment passes a deny. | ARCHITECTURE.md, formats.md |  | **Held**, on seven kinds of frame at each kind of switch: `forged-frame` |
| P42 | No table overflows: what can't fit is `TABLE_FULL`, and what will fit after collection waits. | Brief; overload.md |  | **Held.** `overflow`, `wrong-reason` |
| P43 | Old versions don't pile up: once all is quiet, the tables hold exactly the last versions. | Brief; ARCHITECTURE.md |  | **Held.** `tables-not-exact` |
| P44 | Overload is a 503 that asks for a wait of a second at most, and what is let in commits in time. | overload.md, promises.md | U8 | **Held.** `overload` |

## Switches and agents

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P45 | A rebooted switch is rebuilt within 5 s, without a mix. | promises.md | U7 | **Broken** by U7 in seed 7004, when all switches rebooted on starved cores: `rebuilt-late`. No mix |
| P46 | A switch that returns from a pause, a hang or a cut catches up by itself. | overload.md, cuts.md | S1, S4, S5 | **Held.** `tables-not-exact`, `never-settles`. The distrusted edge that a script found is [fixed](../bugs/edge-always-a-flip-behind.md) |
| P47 | An agent may die, be paused or lose its disk at any time, and its switch forwards on. | agent.md | S3 | **Held:** `dropped`. But a switch that restarts meanwhile forwards nothing, even with saved flows |
| P48 | An agent's upgrade refuses no commit, and the old agent exits and can't write, even if it was paused. | agent.md, promises.md | S6 | **Held** since that fix: `no-exit`, `agent-came-back` |
| P49 | Rules that are changed behind an agent's back are put right. | agent.md |  | **Held.** `flow-missing` |
| P50 | An agent on a wrong bridge, a spare or a clone is turned away, and the right one never for good. | identity.md | K5 | **Held** for the right agent: `never-serves`. [Scripts](lab-runs.md#a-second-reading-of-the-proof-of-links) have tried wrong ones. K5 remains |
| P51 | After Open vSwitch restarts, a running agent puts its flows back with no controller. | agent.md |  | **Held**, once on each kind of switch: `not-put-back` |

## Controllers and their disks

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P52 | A record counts only once a majority has it on disk, so a loss of power, of all at once too, loses nothing acknowledged. | ledger.md |  | **Held.** `lost-commit` |
| P53 | A controller may be killed, or paused for any time, and rejoins by itself. | ledger.md | L5, L6, L7, L9 | **Held.** `never-ready` |
| P54 | On SIGTERM a controller hands over and exits; with one of three gone, the other two can be restarted in turn. | runbook.md, ledger.md |  | **Held** for the exit: `no-exit`. Two can no longer be restarted in turn without the third: that went with the fix of K1 |
| P55 | The cluster works around a sick controller or a partial cut by itself. | health.md, cuts.md |  | **Held**, weakly: `wrong-refusal` |
| P56 | No process stops by itself, and no switch is quarantined or cluster held, while a majority of the disks is intact. | ledger.md |  | **Held** in the last check: `crash`, `alarm`, `held-by-agents`. K30 remains if the liars are [as many as the honest agents](../bugs/false-marks.md#the-second-fix) that are heard |
| P57 | A full or damaged disk stops only that controller. | ledger.md | L4 | **Held.** `full-disk` |
| P58 | A ledger that went back in time writes to no switch that saw what it lost. | ledger.md | K2 | **Held.** `restore` |
| P59 | A backup starts a new cluster, no packet sees both policies in a restore, and no version or tenant number is used twice. | runbook.md | L3, K2, K3 | **Held** for a restore from a backup: `restore`. **Broken** on old disks by K2, last in seed 7003: `reused-number` |
| P60 | Members are added and removed without losing a commit or the majority. | ledger.md | L1, L6, L7, L9 | **Held.** `members`. In seed 5005 a sixth voter was not added in 150 s, on starved cores |
| P61 | One wrong clock ends no request id, time-out or confirm window early. | ledger.md |  | **Held**, on next to nothing: seed 1014 had one `wrong-clock`, which no metric showed |
| P62 | Two releases run side by side, and the format level rises only when asked. | runbook.md |  | **Held** in seed 5805: `upgrade` |

## Security

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P63 | Once a revocation is answered, no controller accepts the token, and its waiting commits never take effect. | security.md | K11, A11 | **Held.** `token` |
| P64 | Each role makes exactly its calls, and an operator's token reaches only its tenants. | security.md | A11 | **Held** for commits to another's tenant, and since the fix of K6 for its name in a refusal: `token`. The rest was not checked |
| P65 | Only members connect, an agent speaks only for its switch, and a revoked certificate loses its connections. | security.md | A1, K12 | **Held** since the second fix of A1, in [a few starts](lab-runs.md#a-second-reading-of-the-fixes-of-revocations-and-marks): `member-certificate`. Still **broken** by the known issues A1 and K12, which the check doesn't make. No `stolen-switch` since the fix of K12, at an agent that had heard of the revocation |
| P66 | No caller can take all of a port's connections, calls or memory. | overload.md | A3, A4, A5 | **Held** for dry runs, claims and hellos: `outage`, `crash` |
| P67 | The audit trail has every call that tried to change something, and secrets are in private files. | security.md | A10, K28 | **Held** for one commit: `audit-trail`. The rest was not checked |

## Administration, and other tools

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P68 | An exit code is true: 0 did all that was asked, and 1 and 3 changed nothing. | cli.md | A7, A8 | **Held** for `apply` and the commands of P69: `exit-code` |
| P69 | Repeating an administrator's call is harmless. | api.md | A2 | **Held**, on only six races: `undone` |
| P70 | A network file lets through only what it allows, and only from an endpoint's own addresses. | networks.md | K8 | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P71 | Later switches match a DSCP that was set, a loop ends with the time to live, and both kinds of switch agree. | formats.md, promises.md | S2 | **Held** for the DSCP, also with protocol 0: `protocol-zero`. Loops were not checked |
| P72 | One tenant's large or costly change doesn't hold up other tenants' commits. | overload.md | C2, C3 | **Held** for dry runs: `outage`. Costly commits were not checked |
| P73 | The agent, and the steps that set it up, leave other programs' tables alone. | agent.md | K16 | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |

## Added by a second reading of the documents

| | promise | source | broken at `9aeba45` by | latest verdict |
|---|---|---|---|---|
| P74 | A forced start still takes a majority, loses nothing while those disks are intact, and takes no commit until the restore is confirmed. | ledger.md | K1, K3 | **Held.** `reused-number`, `restore` |
| P75 | A backup that is reported as made can be restored, a damaged one is refused, and commits go on while one is made. | runbook.md, ledger.md | L3, L4, K18 | **Held.** `backup`, `full-disk` |
| P76 | A hold outlasts restarts, and meanwhile no switch is written to and commits get a 503. | runbook.md |  | **Held** in part: a restored cluster was held. Writes and restarts during a hold were not judged |
| P77 | A restore names every tenant that it will change, takes each back as one change, and writes nothing for the others. | runbook.md | A9 | **Held** for the packets: `mix`. The list was not checked |
| P78 | The level is not raised while a node is older or absent, and afterwards an older controller stops with a message. | runbook.md |  | **Held.** `upgrade` |
| P79 | The weekly upgrade, and the way back, drop, mix, refuse and rewrite nothing. | install.md |  | **Held** in seed 5805: `dropped`, `mix`, `wrong-refusal`, `rewritten` |
| P80 | Adding a member with a wrong address changes nothing, and no step is taken after which the healthy voters are no majority. | ledger.md | K22 | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P81 | A revoked token or certificate does nothing at a controller that is starting, or that has an old or empty disk. | security.md, promises.md | A1, K11 | As P65: **held** in those starts, and still **broken** by the known issues A1 and K11. No `token` |
| P82 | One agent's false epoch, mark or claim stops only its own switch. | security.md | A3, A6 | **Held** for claims, hellos, and one or three false marks: `outage`, `held-by-agents`. False epochs were not checked |
| P83 | Certificates and the authority are replaced with no restart. | security.md |  | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P84 | Neither `/metrics` nor any other call without a token names a tenant, and the ledger holds only a token's hash. | security.md |  | **Held** for one tenant's name in `/metrics`: `token`. The rest was not checked |
| P85 | gRPC and HTTP serve the same calls, and committed, refused and unknown are never confused over either. | api.md |  | **Held** for `hitless apply`: `exit-code`. Other calls over gRPC were only those of P69 |
| P86 | A field that is unknown, or a request beyond the limits, is refused by name and changes nothing. | api.md | A8 | **Held** for a file with a repeated key: `wrongly-accepted`. The limits were not checked |
| P87 | A tenant can be moved off a dead switch. A silent edge pins its version, and evicting it may drop packets but never mixes them. | overload.md | C1 | **Held** for eviction: `mix`. The rest was not checked |
| P88 | Deletes work on a full table, and of changes that race for the same room one wins. | overload.md |  | **Held**, once on each kind of switch: `full-table` |
| P89 | Removing a switch or a link that a policy uses is refused, and one that is draining takes no new rules. | api.md, formats.md |  | **Held**, once on each kind of switch: `fabric-edit` |
| P90 | The links to a switch are closed from its entry, or a restore without it, until it is reconciled. Silence never closes a link. | runbook.md |  | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md). An eviction can now close them too, which [a script](lab-runs.md#while-the-bugs-of-silent-switches-were-mended) has tried |
| P91 | Turns are shared equally among tokens, and an administrator and a health check get in during a flood. | overload.md | C6 | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P92 | A tenant's request ids, refusals, history and live versions are bounded, and so is the log. | ledger.md |  | **Held** for the history's bytes, beside a pinned version, in seed 7011. The rest was not checked |
| P93 | A controller is ready only once it has caught up, and stops being ready before it stops serving. | api.md, ledger.md | L2 | **Held** for its first half: `stale-read` |
| P94 | `trace` and `probe` show the way that a packet takes, and a saved plan is refused once its tenant has changed. | cli.md | A11, K17 | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P95 | An agent waits for its switch and its controllers for ever, follows the list that they announce, and exits with 0 only when it is replaced. | agent.md | S5, S7, S8 | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P96 | Hardware is replaced by one command, and the new switch is filled like one that has rebooted. | identity.md |  | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
| P97 | Both of the README's commands work on a fresh machine, and a seed always gives the same simulation. | README |  | **Held** at `5b814263`, [as far as it was tried](promises-never-checked.md) |
