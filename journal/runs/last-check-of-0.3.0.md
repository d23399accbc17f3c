# The release of 0.3.0 and its last changes, checked from outside

This follows [the check of the features](check-of-the-features-of-0.3.0.md). A model that wrote none of the product listed the promises, read the larger changes, used them with only the manual,
and ran [the check under load](../../docs/audit.md#overlapping-faults-under-load). Each run had five cores of a shared machine of 32, on which builds and `./check` also ran. Those of `6360799d` had four, and the check asks for eight.
The machine's load average is beside each. No run was repeated to make it pass.

**It found three wrong answers.** Two are mended: SCTP passed a network file's filter on Open vSwitch, and `apply` called a tenant unchanged while another file of it waited. [A time-out that comes early](#fresh-seeds) stayed open in 0.3.0, since its fix was held back. [0.4.0 mends it](../bugs/early-time-out-after-a-pause.md).
No run under load mixed versions, lost an acknowledged commit, gave one request two outcomes, or read stale data.

## The promises

[P1 to P97](verdicts.md) still stand. The manual has added these.

| | promise | source | checked by |
|---|---|---|---|
| P98 | The first rule of a file that covers a packet decides, with groups, patterns, prefixes and exceptions, in both versions of IP. | networks.md | `network-file` |
| P99 | A reply passes only if its request went through and would still be allowed. No other commit, failover or agent's restart cuts a connection. | networks.md | `network-file`, `dropped-connection` |
| P100 | The underlay goes around one dead link by itself, and mixes no versions. | fabric.md | `dropped-connection`, from 2 s after a cut |
| P101 | Removing a tenant's last path is refused. | fabric.md | A script |
| P102 | ARP, neighbour discovery and DHCP are answered through restarts, and saved flows keep other programs' tables. | agent.md | Scripts with Linux hosts, but not DHCPv6 |
| P103 | A restart on an intact disk votes beside a bare majority, and one on a disk that was rolled back doesn't. | ledger.md | A script |
| P104 | A switch that has confirmed a guard never forwards without it, for any tenant. | networks.md | A script |
| P105 | Adopting a tenant, and giving it back, loses no packet. | adopting.md | A script |
| P106 | `apply` makes no version for a file that is in force, and applies none if one is invalid. A deleted tenant can be brought back. | cli.md | A script |
| P107 | Stored data opens whole in every later release. | install.md | Scripts |

## Network files under load

With `--network-files`, three more tenants commit random files, each a little different from the last. Their hosts open 200 connections a second, and answer each request that arrives, some up to 8 s later.
A model written from the manual judges every packet by the versions that it may have had. Each of its two findings has a forgery that it notices.

The model was wrong three times, and each cost a run:

- It let addresses nest on two VLANs of one port, which the compiler refuses.
- It expected a packet between two addresses of one endpoint to be dropped. Some are delivered, if a rule allows them. The manual says nothing, so their loss is no longer judged.
- It recorded ICMP's timestamp requests in IPv6, and sent echo requests.

## Under load

All but 41005 had the quick compiler, and 20 or 30 commits a second. `7a08c00b` is the first release of 0.3.0, and `6360799d` the one with these changes.

| build | seed | switch | faults | probes | load | result |
|---|---|---|---|---|---|---|
| `7a08c00b` | 52008, unchanged | built-in | 37 | 152,980 | 124 to 157 | Passed. The slowest refill took 2.2 s |
| `7a08c00b` | 53001, files | built-in | 0 | 61,251 | 74 to 157 | **Failed** by the model's first mistake. A first run of 53002 was stopped for the same |
| `7a08c00b` | 53002, files | built-in | 53 | 199,328 | 60 to 138 | **Failed.** A refill took 8.2 s beside the checker's own build, and 1,444 probes were dropped (U7). 339 more met [a link that could not answer](#a-link-that-cant-answer). With the model's second mistake mended, all 46,994 packets of hosts are right |
| `7a08c00b` | 53003, files | Open vSwitch | 39 | 134,989 | 112 to 138 | **Failed: 349 SCTP packets passed the filter.** Also a refill of 6.7 s (U7), three needless 503s while the first routes were made, and two commits with no outcome |
| `7a08c00b` | 52009, upgrade, unchanged | Open vSwitch | 28 | 363,561 | 112 to 165 | **Failed**: six needless 503s and one commit with no outcome, all after the checker had started two more labs on its cores. All seven steps were made, and nothing was dropped, mixed, rewritten or wrongly refused |
| `7a08c00b` | 41005, unchanged | Open vSwitch | 60 | 118,137 | 138 to 165 | **Failed**, on five cores in place of its eight. After all switches had rebooted, a refill took 15 s and three probes were dropped (U7). Two answers were late on starved controllers (U8) |
| `a6a9b44c` | 53004, files | built-in | 41 | 195,963 | 79 to 104 | Passed |
| `546f4ee0` | 53005, IPv6 | Open vSwitch | 51 | 114,605 | 101 to 187 | **Failed.** Refills took up to 6.1 s (U7), and six packets met the model's third mistake. The judge also doubted an alarm that was true: a blank leaf's new agent had no majority to vouch for its controller |
| `2ac0731b` | 52004, unchanged | built-in | | | 140 to 178 | **Failed**, on four cores and run by the author of the refills: 11 late refills, 102 probes dropped after a reboot (U7), and one commit with no outcome |
| `f4e3611d` | 53003, unchanged | Open vSwitch | 42 | 132,654 | 102 to 116 | **Failed**: two commits with no outcome (U13). No packet was wrong or dropped |
| `f4e3611d` | 53006, IPv6 | built-in | 44 | 194,888 | 88 to 102 | **Failed**: three commits got a 503 after 7 s. Two of them followed a kill of all controllers, when four shared the cores and a wave took 4 s. No packet was wrong or dropped |
| `f4e3611d` | 52009, upgrade, unchanged | Open vSwitch | 28 | 314,710 | 76 to 88 | Passed, with no other lab on its cores |
| `6360799d` | 53007, IPv6 | built-in | 46 | 179,444 | 19 to 55 | **Failed.** Five switches rebooted together, and two more reboots followed. Refills took up to 15 s while the check's own client lagged, and 615 probes and 401 packets of hosts were dropped (U7). See below |
| `6360799d` | 53008, IPv6 | Open vSwitch | 47 | 121,592 | 50 to 55 | **Failed.** After all switches had rebooted, a refill took 12.6 s (U7). Three commits got a 503 after 7 s, beside a frozen spine that they didn't change |
| `6360799d` | 53009, upgrade | built-in | 28 | 516,445 | 50 to 59 | Passed |
| `622a7033` | 53003, unchanged | Open vSwitch | 42 | 128,281 | 26 to 52 | **Failed**, on four cores: a refill took 7.4 s (U7). This build, which never landed, has a mend of U13 and U14. Every judged commit had an outcome, and no packet was wrong or dropped |

In 53007, one tenant's packets from a rebooted leaf were still lost 3 s after all others passed. The cluster then had no majority for 23 s, and they were lost until it had. Why that tenant came last was not traced.

In 53003 and 52009, the commits with no outcome were invalid, or had a `baseVersion` that was out of date already. They waited up to 8 s behind their tenant's others, and got a 503 in place of a refusal. That is U13. A later build no longer showed it in 53003, but never landed. It was [mended in 0.4.0](../bugs/refusal-behind-a-silent-switch.md).

### A link that can't answer

[The fault model](../../docs/fault-model.md) counts a rebooted switch's path as cut until its link has answered, which takes a running agent at each end. The judge didn't, and so failed seed 52004.
To the rebooted switch, a frozen neighbour looks like a stranger who has been given the cable, so the product must drop.

The judge now excuses a probe on that very link, if the far switch or its agent has stood still since before the refill, and until a second after it wakes.
That explains all 711 drops in the kept record of 52004, whose two late refills still fail it. A second model read the excuse for a frozen switch, and had it narrowed for the underlay.

## Each change

| change | tried | found |
|---|---|---|
| Stored data | About 240 reads at each controller, 9,000 flows, tokens and repeats: with one new controller, all, one back, after the raise, and after a cold start with one empty disk. From `5b814263`, `6f7b23b2` and `7a08c00b` to `6f524d4c` | No read differed. From `7a08c00b` the script **failed**, since the entries that answer ARP are [rewritten once](../bugs/meters-and-saved-flows.md). With those left out for that build, all three passed on `6360799d` |
| The log and the tables of `7a08c00b` | A replay with a removal that is now refused. New agents under packets, tracked replies and ARP, on both kinds of switch | Nothing. A first run failed by the script's mistake |
| Builds of level 6 side by side | Files without a `mac`, a deletion, and a return from the earlier build on an old disk | **Three.** The manual now forbids that mixture |
| K34, K35, the last path | The scripts that had shown the first two, with Linux hosts. Removing the last spine, and all links | Nothing |
| Restarts beside a bare majority | A volume rolled back in place by one commit, as leader and as follower, and restarted again | Nothing |
| Early commits | 23 kills of the leader beside paused followers, with old, empty and kept disks. Eight more beside a member of 0.2.0 | Nothing in 14,505 commits and 12,364 reads |
| Folders, deleting, backups | Links, UTF-16, directives, drift, confirm windows, repeated ids, a silent switch | **Four** |
| `adopt` | Every step there and back under traffic, a flushed bridge, a restart, a dead agent, a deleted tenant | **Three.** The steps themselves lost no packet |
| Guards | New, named and deleted tenants, bad flags, a dead agent, an empty disk, a reboot | No packet passed. An agent that has heard no controller since its start puts nothing back after its switch restarts, which the manual didn't say |
| IPv6 | Linux hosts with SLAAC, extension headers, atomic and tiny fragments, and a header in the second fragment, tracked and not | No packet passed a deny. Guards covered only IPv4, as their author knew |

| find | outcome |
|---|---|
| Open vSwitch 3.1 in user space tracks SCTP by its addresses alone. One allowed packet opened every SCTP port of its sender | Mended, and run again on both kinds of switch. There SCTP is now never a reply |
| A bad file waited for a silent switch. Applying the good one said "unchanged", and the bad one then committed | Mended, and run again. The good file now commits, but passes the bad one, which still follows. The command warns of that |
| `backup --to new/` made a file. Files that hand a VLAN over needed two runs. `delete` didn't say that it had deleted | Mended, and run again |
| `adopt back` of a deleted tenant exited with 0, and left its hosts dark. `move` went onto a dead agent's empty tables. A refused `prepare` exited with 6 | Mended. The first two were run again |
| Agents of `7a08c00b` decline files without a `mac` from a newer controller, and its replicas ignore a deletion for good | Outside the fault model |
| **A member that runs `7a08c00b` in between, and returns on an old disk within ten minutes, loses an acknowledged commit** if the leader is dead | Put outside the fault model after this find |
| On busy cores BFD flaps, and a commit towards a third leaf was refused after 30 s with no fault | Detours are now kept over links that are held back. The cause was not proved |
| A block with an empty match lets IPv6 through, without a warning | The manual says that a block is for one version |

## Fresh seeds

The simulation ran seeds 5300001 to 5301170. Four fail on `6360799d`, and no judge was changed.

| seed | check | by its timeline |
|---|---|---|
| 5300196 | `NO_COMMITTED_FLOW_REMOVED` | A switch reboots during a restore, which is then accepted again. It gets only the new version, while another edge stamps the last until its flip. Nothing was removed or mixed: those packets were being dropped already |
| 5300328 | `NOTHING_ENDS_EARLY` | **A commit with 53 ms was refused as timed out after 9 ms (U14).** Its owner had been paused for 1,070 ms soon after its start. By the code, `PeerClockOffset` takes the first echo to have come within a second, and so makes forwarded deadlines early by the rest until the next one |
| 5300359 | `SETTLES` | 30 s after the faults, one tenant's backlog was still committing, one by one, into full tables |
| 5300970 | `FOREIGN_WRITE_MENDED` | Saved flows were put back, and the agent answered a survey before the judge had seen table 0's last entry mended. Whether the agent or the judge is wrong was not traced |

## The old failed runs

Two of [the old runs](lab-runs.md#old-failed-runs) fitted, and ran unchanged on five crowded cores in place of eight. Their workloads came from the commits that had first made them.

| run | build | result |
|---|---|---|
| `chaos` 0.02, seed 4101 | `00709358` | Passed: 8,060 commits and 704,709 probes |
| `chaos` 0.02, seed 8103 | `546f4ee0` | **Failed**: 60 of 8,660 commits were wrongly refused. Restarts overlapped, commits queued for over a minute, and those that were read then met later faults of their switches. No other promise was broken |

These need more cores, and were not run: `chaos` 0.1 with seeds 8101, 8103 and 9304, the release days, and the loss of power at full size. The strict chaos and `ChaosIT` are left to `./check`.
The workloads of the rest were not kept, and `replace_controller.py` and the simulation's seed 203 were not run again.

## Four old scripts

They had stopped in their set-up at `5b814263`. On `6f524d4c`, none shows its bug.

| bug | result |
|---|---|
| A late chunk of a snapshot brought old voters back | Passed unchanged |
| Hosts got past a file's filters | Passed unchanged |
| A rollback was given up for lack of room | The neighbour's commit is now refused, which had stopped the script. With that allowed, the rollback is made |
| A restore revived a revoked token | The script waited for a definite answer. The token gets a 503 during the hold, and a 401 afterwards. In the first of two runs one controller never answered, and no log was kept |

## Tests that others changed

| change | verdict |
|---|---|
| `NetworkFilesIT`, `ApplyLevelTest`, `CompilerTest`, `MistakesTest`, `RealTrafficIT`, `AgentWarmUpTest`, `AgentServerTest`, `OperatorIT`, `RestoreIT`, the contract's `::1` | Each follows a stated change of the product, and keeps what it guarded |
| Tests whose files now say `explicit: true` | As strict for explicit paths. The agreement test no longer met the default, which the check under load now does |
| `InterfaceTrial` and `LoneAgent` | Stricter: the code was moved, and a last step added |
| `DriftWatch.proven` | Narrowed as asked, to answers since the link was last lost |
| K34 | As strict for what is mended. What is left had lost its test, and has it back |
| K35, K36 and the kernel guest | Stricter |
| `CollectionWatch` | It asks less, as the design now does, and still covers every switch that the routes led to |
| `OldDiskTest`, `ForceStartTest`, the drill `forced-start` | As strict: they lose the note first |
| `GuardTrial`, for seed 1312 | It has more faults, and its excuse is the fault model's |
| The checker's excuses for carried probes | Stricter |
| `TakeoverTest` | Stricter |
| `GuardTrial`, for seed 7102 | As strict: the refusal was right, and no check changed |
| The lab's warm-up opens no connection, and it polls longer for the leader | As strict, and stricter |
| The kernel guest's third tenant has explicit paths | **Easier than the run that had failed**, which used the underlay and timed out. That run is not mended |
| `scripts/lab-host` waits for each turn of agents | **Easier than the run that had failed**, and nearer to what the workload says. Only the old script can show that run mended |
The build that mends U13 and U14, `7dc7e98a`, was held back. Its seed 300 breaks `OLD_EPOCH_REJECTED`: a switch's agent answered a survey of an old epoch.

## Not checked

The kernel datapath, and so the fix of K36 on real hosts. The learning of a `mac`, DHCPv6, several sites, the Debian packages, the drills and the full size. Guards, `adopt` and deleting met only single faults.
T5 has no test that is expected to fail.
