# Clients' requests against the promises, at `6a131e5b`

A model ran these on real processes, with scripts that are not kept here. The numbers are those of a list of the promises in the brief and the manual.

All ran on three cores of a busy machine. "Held" means only that the named check saw nothing. The README's known issues were not tried again, and still break their promises.
**D** is `direct_checks.py`, on both kinds of switch (P66, P130, P134 and P172 only on Open vSwitch). **W** is `walk.py`, with a checker of its own. **N** is `newer_features_load.py`, **L** is `audit.load` on Open vSwitch, and **R** and **M** are `record_load.py` and `members_walk.py`.

| promise | gist | verdict | how |
|---|---|---|---|
| P1 | Every probe is handled under exactly one committed version along … | held | W: every answer and packet against the history, with evictions; N, L |
| P2 | An acknowledged commit survives any controller crash. | held | R: losses of power, cuts and empty disks; N, L |
| P3 | An acknowledged commit eventually takes effect on every affected switch … | held | W: every answer and packet against the history, with evictions; N, L |
| P4 | A commit that was never acknowledged takes effect everywhere or … | held | W: every answer and packet against the history, with evictions; N, L |
| P5 | Per tenant, versions take effect in commit order. | held | W: every answer and packet against the history, with evictions; N, L |
| P6 | A refused or timed-out commit leaves the previous version in … | held | W: every answer and packet against the history, with evictions; N, L |
| P7 | During a failover, an upgrade or an agent's restart, no … | held, in part | L's judge, on a starved run |
| P8 | Probes between live endpoints on uncut paths are not dropped, … | **broken** | `drain_ignores_detours_in_use`. No unexcused loss in W, N, L or R |
| P9 | Once a switch accepts a newer epoch, it rejects every … | held, in part | L's judge, on a starved run |
| P10 | A new controller or agent takes over the installed flows … | held, in part | L's judge, on a starved run |
| P11 | Killing, pausing, cutting off or restarting a node may cost … | held | R: losses of power, cuts and empty disks; N, L |
| P12 | A node that comes back with an old or empty … | held | R: losses of power, cuts and empty disks; N, L |
| P13 | Data that was confirmed as saved, or that can't be … | held | R: losses of power, cuts and empty disks; N, L |
| P14 | The same change under one request id, in any order … | held | R: losses of power, cuts and empty disks; N, L |
| P15 | After a refusal, no attempt under that id has taken … | **broken** | `refused_commit_takes_a_tenants_place`. No refused policy took effect (W, N, L, R) |
| P16 | Another change under a used id gets 409 REQUEST_ID_REUSED, which … | held, in part | L's judge, on a starved run |
| P17 | Every accepted change makes exactly the next version, from 1, … | held | W: every answer and packet against the history, with evictions; N, L |
| P18 | A version is the one before with the deletes and … | held | W: every answer and packet against the history, with evictions; N, L |
| P19 | A commit with baseVersion is accepted only on that version … | held | R: losses of power, cuts and empty disks; N, L |
| P20 | A commit that isn't committed by timeoutMs (10 s by … | held, in part | N's judge |
| P21 | A commit is answered at its timeoutMs with how far … | held, in part | L's judge, on a starved run |
| P22 | After IN_FORCE, every packet that enters is handled under that … | held | W: every answer and packet against the history, with evictions; N, L |
| P23 | That holds also at the edges that are not waited … | not checked |  |
| P24 | After COLLECTED, the older versions' rules are gone, at all … | held, in part | N's judge |
| P25 | validateOnly and plan change nothing, and give the true difference … | held, in part | L's judge, on a starved run |
| P26 | After CANCELLED the change never takes effect, even if it … | held | R: losses of power, cuts and empty disks; N, L |
| P27 | A commit with confirmWithinMs is rolled back after that long, … | **broken** | `rollback_revives_deleted_tenant`. The policies of all rollbacks were right (W, N) |
| P28 | A valid commit is refused at its deadline only for … | no verdict | L failed with 22 `no-outcome` on starved cores. They were not traced |
| P29 | A commit doesn't wait for a switch that it doesn't … | not checked |  |
| P30 | A refusal gives its true reason, and an invalid or … | **broken** | `confirm_disowns_the_copy`, `refused_commit_takes_a_tenants_place` |
| P31 | sameAs only joins or repeats the same change, and gets … | not checked |  |
| P32 | Request ids and history stay 25 hours, and the last … | held, in part | R, with ids kept for 60 s |
| P33 | Any controller answers, and a read of a tenant, its … | held | R: losses of power, cuts and empty disks; N, L |
| P34 | So does a read of the fabric, the guards, the … | held, in part | L's judge, on a starved run |
| P35 | A commit's state and inForceVersion never go back, but for … | held | R: losses of power, cuts and empty disks; N, L |
| P36 | ?version=N, the history and a diff show what was committed, … | held, in part | L's judge, on a starved run |
| P37 | A watch gives every commit after its cursor, in order … | held, in part | L's judge, on a starved run |
| P38 | A rule sees only its own tenant's packets, and no … | held | W: every answer and packet against the history, with evictions; N, L |
| P39 | An attachment belongs to one tenant, and is free once … | held, in part | L's judge, on a starved run |
| P40 | The matching rule of highest priority (1 to 60,000) decides, … | held | W: every answer and packet against the history, with evictions; N, L |
| P41 | A host can't forge a tenant or a version, and … | not checked |  |
| P42 | No table overflows: what can't fit is TABLE_FULL with the … | held, in part | L's judge, on a starved run |
| P43 | Old versions don't pile up: their rules go 12 to … | held, in part | W and N: all settled, and no unexcused loss. Nothing was timed |
| P44 | Overload is a 503 that records nothing and asks for … | held, in part | L's judge, on a starved run |
| P45 | A rebooted switch is refilled without a mix. | held, in part | L: no mix, but it failed with 6 `rebuilt-late`, which fits U7 |
| P46 | A switch that pauses, hangs or is cut off shows … | held, in part | W and N: all settled, and no unexcused loss. Nothing was timed |
| P47 | An agent may die, be paused or lose its disk … | held, in part | W and N: all settled, and no unexcused loss. Nothing was timed |
| P48 | Any number of agents may be upgraded at once, commits … | held, in part | L's judge, on a starved run |
| P49 | Foreign writes, another fail mode, an evicting table or a … | not checked |  |
| P50 | An agent on a wrong bridge, a spare or a … | not checked |  |
| P51 | After Open vSwitch restarts, a running agent puts its flows … | not checked |  |
| P52 | A record counts only once a majority has it on … | held | R: losses of power, cuts and empty disks; N, L |
| P53 | Controllers may be killed, paused or cut off, in any … | held | R: losses of power, cuts and empty disks; N, L |
| P54 | On SIGTERM a controller hands over and exits with 0, … | not checked |  |
| P55 | The cluster moves work off an unfit controller, and relays … | held, in part | L's judge, on a starved run |
| P56 | No process stops by itself, and no switch is quarantined … | held, in part | L's judge, on a starved run |
| P57 | A full (64 MiB left) or damaged disk stops only … | held, in part | In the drill `full-disk` the leader stopped with its message. The drill then failed by its own ENOSPC, while filling its tmpfs |
| P58 | A ledger that went back in time writes to no … | held, in part | The project's drills `old-disks` and `restore` |
| P59 | A backup starts a new cluster, no packet sees both … | held, in part | The project's drills `old-disks` and `restore` |
| P60 | Members are added, moved, replaced and removed without losing a … | held | M; L's fourth voter |
| P61 | One wrong clock changes no answer, and ends no request … | held, in part | R: skews of up to 0.4 s |
| P62 | Two releases run side by side, and the level rises … | not checked |  |
| P63 | Once a revocation is answered, no controller accepts the token, … | held, in part | L's judge, on a starved run |
| P64 | Each role makes exactly its calls, and an operator's token … | held, in part | L's judge, on a starved run |
| P65 | Only members connect, an agent speaks only for its switch, … | held, in part | L's judge, on a starved run |
| P66 | No caller takes more than its share of connections, calls … | held, in part | D: 200 of 4,200 watches got a 503, and an admin got in |
| P67 | The audit trail has every attempt to change something, dry … | held, in part | N's judge |
| P68 | An exit code is true: 0 done, 1 nothing sent, … | held, in part | L's judge, on a starved run |
| P69 | An administrator's change under a Hitless-Request-Id is made at most … | held, in part | L's judge, on a starved run |
| P70 | A network file lets through exactly what its first covering … | held, in part | L's judge, on a starved run |
| P71 | Later switches match a DSCP that was set, each link … | not checked |  |
| P72 | Checking one tenant's large change holds up no other tenant. | held, in part | D: beside a refused change of 150,000 rules |
| P73 | The agent and its set-up leave tables from 8 on … | not checked |  |
| P74 | A new controller reconciles incrementally, while traffic and commits go … | held, in part | L's judge, on a starved run |
| P75 | A commit with baseTag is accepted on no other policy … | held, in part | N's judge |
| P76 | Until then no other tenant, fabric edit, drain or cancellation … | not checked |  |
| P77 | No change is begun after its Hitless-Deadline, or by a … | not checked |  |
| P78 | queue lists each commit without an outcome, with what it … | held, in part | N's judge |
| P79 | trace gives the fate that a real packet has, with … | not checked |  |
| P80 | Port ranges, ICMP fields, SCTP ports, opensConnection, copy, stages (to … | not checked |  |
| P81 | Protocol 0, bad IP lengths, and first fragments that are … | held, in part | L: protocol 0 |
| P82 | A packet that switches and links hold for up to … | held, in part | W and N: all settled, and no unexcused loss. Nothing was timed |
| P83 | Busy tenants can't keep a commit that fits out of … | held | D |
| P84 | After switch evict, commits go on as COMMITTED, and packets … | held | W: every answer and packet against the history, with evictions; N, L |
| P85 | Where addresses nest, a packet goes only to the endpoint … | held, in part | L's judge, on a starved run |
| P86 | Groups, patterns, prefixes, except, port ranges and icmpTypes cover exactly … | held, in part | N's judge |
| P87 | An unknown name is refused with its file and line, … | held | D |
| P88 | With groups, a switch takes about three entries for each … | held | D |
| P89 | A datagram gets the same verdict and path in fragments … | held | D |
| P90 | A tracked reply or ICMP error passes if its request … | held, in part | L's judge, on a starved run |
| P91 | Removing a rule cuts its connections, and no other commit, … | held, in part | L's judge, on a starved run |
| P92 | A tenant gets 32,768 connections on a switch, and a … | not checked |  |
| P93 | Stateless replies let in no TCP opening and nothing for … | held, in part | D: `stateless` only |
| P94 | In user space, over 1,000 waiting fragments cost only the … | not checked |  |
| P95 | Rules cover IPv4 and IPv6 alike, icmp covers ICMPv6's same … | not checked |  |
| P96 | With addresses, the edge answers ARP and neighbour solicitations, except … | held, in part | D: ARP, and not its rate |
| P97 | With dhcp, an unmodified host with that mac gets its … | held, in part | D: a DHCP offer |
| P98 | Only IP with the attachment's tag, or none if untagged, … | held, in part | N's judge |
| P99 | A machine moved in the three steps loses no packet … | held, in part | D: UDP, no connections |
| P100 | A block (a drop above priority 2,000) outranks the file, … | held, in part | D: a block follows a move |
| P101 | Without --overwrite, a file that would go around a block … | held | D |
| P102 | get --source gives the last file, and that copy is … | **broken** | `confirm_disowns_the_copy`. An outdated copy was refused (D) |
| P103 | A file that is in force makes no version, unless … | held | D |
| P104 | All traffic crosses through, or one undrained switch of throughOneOf … | held | D |
| P105 | Any client can send a file of up to 1 … | held | D |
| P106 | towards carries a packet to its switch with no tenant … | held, in part | W and N: all settled, and no unexcused loss. Nothing was timed |
| P107 | In a Clos, ring or torus, switches go around any … | held | W: nine cuts of a ring, beside paused controllers |
| P108 | A change of routes makes no loop and loses no … | held | W: drains, removed and added links on a ring and three tiers; D |
| P109 | Routes avoid a returning link until its far switch has … | held, in part | W and N: all settled, and no unexcused loss. Nothing was timed |
| P110 | When fabric drain --wait exits with 0, unplugging loses nothing; … | **broken** | `drain_ignores_detours_in_use`. No unexcused loss in W, N, L or R |
| P111 | What drains takes no new tenants or attachments, and a … | held, in part | N's judge |
| P112 | Removing what a policy uses, or a tenant's last path, … | not checked |  |
| P113 | An edge that hasn't confirmed a commit leaves the fabric … | held, in part | D: `--powered-off` |
| P114 | A fabric apply that removes something or ends a drain … | held | D |
| P115 | A lost carrier or BFD session shows at once in … | held, in part | `/v1/links` showed a cut |
| P116 | A new, replugged or miscabled link carries nothing until the … | held, in part | D: an uncabled link; W too |
| P117 | An admin's guard drops its packets where they enter whatever … | held, in part | W, N: UDP over IPv4 |
| P118 | A switch that has confirmed a guard never forwards without … | held, in part | W, N: UDP over IPv4 |
| P119 | A guard ends only by removal or expiry (a little … | held, in part | W, N: UDP over IPv4 |
| P120 | A restore keeps the backup's guards, and later ones that … | not checked |  |
| P121 | adopt takes tenants over and gives them back with no … | not checked |  |
| P122 | adopt import gives rules that do what the old flows … | not checked |  |
| P123 | move, finish and back compare every packet from the hosts' … | not checked |  |
| P124 | adopt back works at once after move, with the old … | not checked |  |
| P125 | prepare --undo removes the new bridges, and complete --undo takes … | not checked |  |
| P126 | After a crash or exit code 6 a half-moved tenant … | not checked |  |
| P127 | On the kernel datapath hitless-restart-ovs loses no established traffic of … | not checked |  |
| P128 | A port follows its interface or bond to any number … | not checked |  |
| P129 | No commit crashes Open vSwitch or makes another tenant's flows … | not checked |  |
| P130 | An agent refuses a bridge with only foreign flows in … | held, in part | D: a bad flag |
| P131 | After a cold start a tenant takes no commit until … | held | D |
| P132 | force-start does nothing without --accept-risk, needs a majority, and leaves … | not checked |  |
| P133 | A held cluster takes no commit and writes to no … | held, in part | D: no commit in a hold; W too |
| P134 | cluster add refuses a wrong address with nothing changed, a … | held, in part | D: a wrong address; M |
| P135 | With five controllers on three sites, losing any site costs … | not checked |  |
| P136 | cluster upgrade, from 0.2.0 too, restarts the controllers in turn … | not checked |  |
| P137 | It stops and says why if a command fails, or … | not checked |  |
| P138 | It refuses to run beside another or with under three … | not checked |  |
| P139 | Until raise-level, the same steps go back to 0.2.0 with … | not checked |  |
| P140 | raise-level is refused, with names, while a controller or an … | not checked |  |
| P141 | After a raise open links stay open, an older controller … | not checked |  |
| P142 | Data and backups of 0.1 and 0.2.0 open whole; at … | not checked |  |
| P143 | backup --to copies the ledger while commits go on, fetches … | held, in part | D: fetch and verify |
| P144 | A restored cluster is held, takes only the first admin … | held, in part | The project's drills `old-disks` and `restore` |
| P145 | restore --confirm revokes all tokens that aren't kept, is refused … | held, in part | The project's drills `old-disks` and `restore` |
| P146 | A restore loses packets only on a switch without room … | not checked |  |
| P147 | A switch that a restore goes on without has its … | not checked |  |
| P148 | There is no default secret or way to turn TLS … | not checked |  |
| P149 | An operator's token gets QUOTA beyond 100 tenants, 4 GiB … | **broken** | The same, and `rollback_revives_deleted_tenant`. No bound was passed (D) |
| P150 | An answered revocation outlasts old disks and backups once an … | held, in part | The project's drills `old-disks` and `restore` |
| P151 | Renewed certificates are used within a second with no restart, … | not checked |  |
| P152 | From level 6 no crash loses a commit's audit entry, … | held, in part | N's judge |
| P153 | Any other change is answered only once its entry is … | held, in part | D: the entry is in a file at the answer |
| P154 | Turns are shared equally among tokens, and each token's among … | held, in part | The drill `fair-turns` |
| P155 | A request may take 128 MiB and 1,000,000 items, a … | held, in part | D: the length of an id |
| P156 | A tenant's ids stop at 2 GiB (QUOTA), its refusals … | not checked |  |
| P157 | After 4 or an interruption, the same --request-id repeats the … | not checked |  |
| P158 | With -o json every answer and error is JSON, errors … | held | D |
| P159 | apply of folders or several documents reads every unhidden .yaml, … | held | D |
| P160 | It then commits each tenant that differs, last those that … | held | D |
| P161 | A saved plan is refused if the tenant has changed … | held | D |
| P162 | delete leaves a tenant with nothing on any switch, unlisted … | **broken** | `rollback_revives_deleted_tenant`. The policies of all rollbacks were right (W, N) |
| P163 | rollback without --to commits the last policy that differs. | held | D |
| P164 | Flags win over the environment, --lab ignores it, and a … | held, in part | D: flags and `--lab` |
| P165 | The Java client fails over and retries under one id … | not checked |  |
| P166 | It sends a commit to its owner, retries from 64 … | not checked |  |
| P167 | Every controller serves a read-only web page at / to … | held, in part | D: the page is served |
| P168 | gRPC and HTTP/JSON are the same API on one port, … | held, in part | D: `/openapi.json` |
| P169 | /readyz is ready only once the controller has caught up … | held, in part | D: not ready in a cold start |
| P170 | Each of the 28 alerts uses metrics that exist, fires … | held, in part | D: metrics and entries exist |
| P171 | A hold, a quarantine, a turned-away agent, a foreign write, … | not checked |  |
| P172 | agent --metrics gives each link's state and the drops by … | held, in part | D: links and drops are served |
| P173 | The steps of install.md and getting-started.md, and ./hitless demo, work … | not checked |  |
| P174 | The three Debian packages start and restart nothing, running processes … | not checked |  |
| P175 | A process starts with a missing, damaged or foreign start-up … | not checked |  |

## Runs

The exits other than 0 that are no finds:

- N, seed 4440101: its model expects a rollback from one deleted version to another to revive the tenant. Nothing else was found.
- L, seed 4440102: see P28 and P45. Seed 4440103: see P57.
- The first D also called P104 broken, by a wrong check that changed `avoid`. It was mended for the second.
- W's three exits with 2 were its own mistakes: it took `COLLECTED` for a failure twice, and added a guard during a hold.
- W, seeds 4440204 and 4440205: one true refusal each, of an attachment on a draining switch, which the checker now allows. `forge` is meant to exit with 1.
- The first run of `drain_ignores_detours_in_use.py` pulled both cables at once. Its run on Open vSwitch had BFD flapping.
- `guard_overflows_table_of_stamps.py` is a lead that came to nothing. Its exit with 2 was a missing import.

| UTC | command | exit |
|---|---|---|
| 11:53:21 | `python3 newer_features_load.py --seed 4440101 --seconds 80 --faults cah --rate 15 --probe-rate 600 --windows .15` | 1 |
| 11:56:42 | `python3 direct_checks.py` | 1 |
| 11:59:13 | `python3 -m audit.load --seed 4440102 --dataplane ovs --seconds 80 --quick-compiler --rate 12 --probe-rate 250 --network-files --faults power,cut,isolate,kill,zombie,empty-disk,old-disk,evict,reboot,agent-kill,agent-upgrade,cut-switches,name-returns,fourth-voter,fails-on-silent` | 1 |
| 12:03:02 | `python3 walk.py 4440201 ring 90 agent,pause,disk,blip toggle,unplug,relink,uncabled kill,term,zombie,hold guard` | 2 |
| 12:03:34 | `python3 walk.py 4440202 clos 90 evict,evict-disk,pause evict,blip,pause slow,rest kill,term,rest` | 2 |
| 12:04:06 | `python3 guard_overflows_table_of_stamps.py` | 2 |
| 12:04:18 | `python3 walk.py 4440201 ring 90 agent,pause,disk,blip toggle,unplug,relink,uncabled kill,term,zombie,hold guard` | 2 |
| 12:06:42 | `python3 guard_overflows_table_of_stamps.py` | 0 |
| 12:06:56 | `python3 walk.py 4440202 clos 90 evict,evict-disk,pause evict,blip,pause slow,rest` | 0 |
| 12:09:11 | `python3 walk.py 4440201 ring 80 agent,pause,disk,blip toggle,unplug,relink,uncabled kill,term,zombie,hold guard` | 0 |
| 12:11:18 | `python3 drain_ignores_detours_in_use.py` | 0 |
| 12:12:34 | `python3 drain_ignores_detours_in_use.py` | 1 |
| 12:13:38 | `python3 drain_ignores_detours_in_use.py ovs` | 0 |
| 12:14:57 | `python3 drain_ignores_detours_in_use.py hold` | 1 |
| 12:16:16 | `python3 drain_ignores_detours_in_use.py control` | 0 |
| 12:17:04 | `python3 drain_ignores_detours_in_use.py` | 1 |
| 12:17:59 | `python3 drain_ignores_detours_in_use.py hold control` | 0 |
| 12:18:53 | `python3 drain_ignores_detours_in_use.py hold` | 1 |
| 12:19:51 | `python3 walk.py 4440203 tiers 60 pause,blip,agent toggle,unplug,relink rest,rest,zombie` | 0 |
| 12:21:48 | `python3 confirm_disowns_the_copy.py` | 1 |
| 12:22:04 | `python3 confirm_disowns_the_copy.py control` | 0 |
| 12:22:20 | `python3 rollback_revives_deleted_tenant.py` | 1 |
| 12:22:34 | `python3 rollback_revives_deleted_tenant.py control` | 0 |
| 12:22:48 | `python3 refused_commit_takes_a_tenants_place.py` | 1 |
| 12:23:22 | `python3 refused_commit_takes_a_tenants_place.py control` | 0 |
| 12:24:03 | `python3 walk.py 4440204 clos 60 evict,evict-disk,pause evict,pause slow,toggle guard ovs` | 1 |
| 12:25:49 | `python3 record_load.py 4440301 3 70 power,power-all,cuts,cuts-power,empty` | 0 |
| 12:28:00 | `python3 members_walk.py 4440302 70` | 0 |
| 12:29:40 | `python3 confirm_disowns_the_copy.py` | 1 |
| 12:29:56 | `python3 rollback_revives_deleted_tenant.py` | 1 |
| 12:30:11 | `python3 refused_commit_takes_a_tenants_place.py` | 1 |
| 12:30:45 | `python3 direct_checks.py ovs` | 1 |
| 12:34:10 | `python3 walk.py 4440205 ring 60 cut rest,toggle rest,zombie forge` | 1 |
| 12:35:56 | `python3 -m audit.load --seed 4440103 --quick-compiler --rate 8 --probe-rate 300 --drills full-disk,fair-turns,old-disks,restore` | 2 |
| 12:37:41 | `python3 walk.py 4440205 ring 60 cut rest,toggle rest,zombie` | 0 |
| 12:39:37 | `python3 -m audit.load --seed 4440104 --quick-compiler --rate 8 --probe-rate 300 --drills fair-turns,old-disks,restore` | 0 |
