# The features and speed-ups of 0.3.0, checked from outside

This follows [the check of the fixes](check-of-0.3.0.md). A model that wrote none of the product read the larger changes, tried them on real processes, and ran the check under load
against [the list of promises](verdicts.md). The machine has 32 cores and was shared. Up to three runs had the same eight, and the load average is beside each. No run was repeated to make it pass.

**No run mixed versions, leaked a packet, lost an acknowledged commit, gave one request two outcomes, or read stale data.** Three runs dropped probes, [the last of them](#the-last-builds) on starved cores.

## Under load

All but the strict chaos are of `audit.load`, with the quick compiler and, except in the drills, 20 or 30 commits a second. An upgrade is from `5b814263`, back, forward again and up to level 6.

| build | seed | switch | faults | probes | load | result |
|---|---|---|---|---|---|---|
| `6f7b23b2` | 52001 | built-in | 43 | 182,340 | 88 | Passed. A first try didn't start, on a half-copied build |
| `6f7b23b2` | Strict chaos | built-in | 51 | 510,763 | 53 to 85 | **Failed**: 728 probes dropped, and 9 commits wrongly refused. This build has no start-up caches |
| `fdb0a380` | 52002 | built-in | 6 | 48,013 | 54 to 58 | Passed `old-disks`, `restore` and `forced-start` |
| `f847433d` | 52003, upgrade | Open vSwitch | 28 | 313,027 | 29 to 81 | **Failed** by the judge's mistake, see below. Nothing else was found |
| `6ea55ed4` | 52004 | built-in | 62 | 204,961 | 35 to 93 | **Failed**: 711 probes dropped, and two refills late |
| `b7f65bee` | 52005, upgrade | Open vSwitch | 28 | 361,028 | 118 to 175 | Passed |
| `b7f65bee` | 52006, after 200 MB | built-in | 54 | 198,966 | 149 to 175 | Passed |
| `a1b3a83a` | 52007 | Open vSwitch | 59 | 120,501 | 75 to 130 | Passed |

The last three have the policy cache and the log's streams. Only the last has the agent's one thread.

**52003.** The history of 0.2.0 lacks the fields `hasSource` and `rollbackTo`, which the judge took for wrong reads. It now lets a controller of that release leave out those two. A second model read
that change, and had it narrowed.

**52004.** Five switches rebooted, and all controllers were then paused for 5 s in the middle of the refill. The slowest took 5.05 s of working time at least (U7). Meanwhile a leaf froze for 10 s, and the probes to
and from it were dropped until 0.1 s after it woke. The likely cause is that the rebooted spines couldn't prove their links to it. By itself that gives:

| a spine reboots beside a paused leaf | packets of 10 that arrive when the leaf wakes |
|---|---|
| `5b814263` | 10 |
| `6f7b23b2` and `6ea55ed4`, at level 6 | 0 |

[The fault model](../../docs/fault-model.md) counts that path as cut until the link has answered. It is the price of links that start closed. The judge was given no excuse for it, so it will show again.

## What the judges learnt

| gap | now |
|---|---|
| No 503 was questioned | `needless-503` and `no-outcome`, each with a forgery that it notices. The runs above had neither. The kept record of seed 45021 has six of the second, most of them on starved controllers after a cold start |
| The simulation missed the planted wrong clock, and its last trial dropped some reuses of ids | [Both are mended](../bugs/two-seeds-after-the-merge.md) |
| The strict chaos excused dropped probes and wrong refusals | It excuses nothing |

Under dense faults only 100 to 400 commits of a run meet 7 s with no fault at all. Most requests with no outcome are still not judged: they had little time, were abandoned, or met no majority.

## Each change

| change | tried | found |
|---|---|---|
| Stored data | 237 reads at each controller, 9,000 flows, tokens and repeats: with one new controller, all, one back, after the raise, and after a cold start with one empty disk. From `5b814263` and `6f7b23b2` to `6ea55ed4` | Nothing differed. The new `plan` is refused by controllers of `6f7b23b2`, which have level 6 and take no network file |
| The audit trail in the ledger | 2,255 outcomes, 248 of them automatic rollbacks, through losses of power, kills, a pause, and empty and old disks | Nothing: each was in every controller's files |
| Pinned port numbers | A rival with the agent dead, a restart of the switch, renumbering, a replacement before the removal, cleared pins | Nothing |
| Network files over the API | Byte-order marks, three kinds of line end, 20 odd or bad files, and 40 races of a file, a block and recompiling | **One** |
| ARP and DHCP | Linux hosts with ISC's client: a new address, a rollback, forged sources, a moved port, deleted meters, restarts, a flood of bad requests | **Four** |
| Security groups | 79 random files and 18,969 frames on both kinds of switch, against a model written from the manual. Eleven more files were refused, for nested addresses on one port | Nothing |
| Tracked replies | TCP, UDP and ICMP of Linux hosts through commits, killed agents, drift, a restart of the switch, a revocation and a new tenant in the same place | **Two** |
| Moves | To another switch, the same one and the peer's, and with four kinds of block | Nothing |
| `towards` | 47,000 probes on each kind of switch under commits: drains, also with agents dead, cuts, also with no controller, a reboot and a hang | None mixed, and none lost in a drain. Open vSwitch lost 40 ms at a cut, at a load of 200. A killed built-in spine lost half of all traffic for 6 s |
| Wide commits that share a wave | 951 racing commits to 140 switches, a third of them refused, through a kill and a pause of the leader | Nothing |
| `cluster upgrade` | A forgotten install, a controller that never returns, a failed command, a second run, and the way back, under commits | Nothing: none of 488 commits was refused |
| Start-up caches | Overwritten in four places, cut to three lengths, and under a path with a space | Nothing |

| find | outcome |
|---|---|
| A file of 1,000 endpoints kept a worker for 16 to 23 s before it was refused | Mended: it compiles in 0.9 s, and 12,000 are refused in 1.8 s |
| A gateway with `addresses: [10.0.0.1, 0.0.0.0/0]` was refused as ambiguous | Mended, and run again |
| An endpoint couldn't reach another whose address lay within its own prefix | Mended, and run again |
| A gateway was told that its own address was taken | Mended, and run again |
| Restoring saved flows lost other programs' tables, since meters were not saved | Mended for `hitless-restart-ovs`. **Open** for `ovs-ctl restart` |
| In a tracked tenant, fragments of 1,200 bytes were lost | Mended for an MTU of 576 or more, and run again with 1,200 |
| One tenant's denied fragments stopped another's fragmented replies | **Open** |

## Tests that others changed

| change | verdict |
|---|---|
| `pressure` lets only one racer fit; `RollingUpgradeIT` waits for its first upgrade | As strict. The workload had demanded commits that couldn't fit |
| `OldDisksTest`, `FailedCommits` | As strict, but for the new wait for witnesses. **K2 is narrowed**, and its rest needs a majority of old disks |
| `AuditTrailTest` | Stricter for commits. **The half of K28 about denials is not mended**: its assertion is inverted, and the fault model now leaves it out |
| A port's number that is asked for after its holder has left | Agreed that no table can tell the two apart. **The leak is narrowed**, and its rest is stated |
| `LateCommitTest`, `QueueTrial`, `CollectionOnDemandTest`, `HealthTrial`, `ReconnectPacerTest`, `MembershipTest`, the checksum of the simulation's store | Each follows a stated change of the product, and keeps or adds a bound |
| `ProofWatch`, for seed 603 | The judge was wrong, as a second trace confirmed. Its change was narrowed by one line |
| The kernel guest counts IP packets, and not frames | As strict |
| The kernel guest pins neighbour entries while Open vSwitch restarts | **Looser.** The test had rightly failed, since nothing answers ARP then. It is as strict as before hosts used ARP, and the bug is a known issue |

## The last builds

These runs had four cores, which several builds and a whole `./check` were using too.

| build | run | result |
|---|---|---|
| `24bb0aa6` | Network files on the underlay: 22 random files and 6,749 frames on Open vSwitch, moves with blocks, and Linux hosts' connections | Right, but for K34 |
| `24bb0aa6` | `drain --wait` after an upgrade | It moves no tenant whose file 0.2.0 had applied, lists them, and exits with 6 |
| `5b7f6206` | `towards` on the built-in switch, with `drain --wait` | It said "safe" only when nothing crossed, and no drain lost a probe. A killed spine now cost 60 probes in place of 649, but some of them 9 s later. That was not traced |
| `7ceaa51e` | Seed 52008: built-in, 36 faults, 181,945 probes, load 64 to 85 | **Failed.** A refill took 8.2 s, and 524 probes were dropped (U7). There were 103 findings of `no-outcome` and 22 of `needless-503`. A controller needed 40 s to return. Nothing was mixed, lost from the ledger or wrongly answered |
| `7ceaa51e` | Seed 52009: the upgrade on Open vSwitch | **No verdict.** It was stopped before the raise, for lack of time |
| `9dda0d82` | Stored data of `5b814263` | The same with one new controller and with all. It was stopped before the way back and the raise were judged |

So no whole run under load has passed on the released code, and the last upgrade that passed is of `b7f65bee`. Starvation is the likely cause in seed 52008, and only a run on free cores can show that.

The simulation's [new dating of held answers](../decisions/overtaken-waits.md) was read, and is as strict for every write of a tenant that changes a flow.

## Not checked

The kernel datapath, `hitless-restart-ovs`, the full size, and so any eviction from the policy cache on real processes. [The old failed runs](lab-runs.md#old-failed-runs) of `chaos` were not run again, for want of free cores.
The check under load uses none of the new features: they met only the single faults above.
