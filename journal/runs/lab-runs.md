# Recorded runs

Long runs of [the lab](../../docs/lab.md) under faults, failures too. They show whether the promises were kept; for speed, see
[benchmarks.md](benchmarks.md). [workloads.md](../../docs/workloads.md) describes `release`, `pressure` and `chaos`, and their scales. A name such as
`2f39f20` is a commit of this repository. "Faults began late" means that controllers took so long to restart that the lab had to
delay later faults beyond its limit, which failed a run. Faults no longer wait.

## Old failed runs

The runs that had failed at or before `9aeba45`, and that its review found unmended. A run counts as mended only if the system was fixed, and it then passed unchanged on the cores that it had. **One is.**
The new runs had `58725898` with [the fix for a dead agent](../bugs/dead-agent-waited-its-turn.md), on eight cores of a machine whose load average was 60 to 140. None mixed versions, lost a commit or took a stale write.

| old run | cause | fix | new run |
|---|---|---|---|
| The simulation's seed 727215 | The starved leader compared its disk with stale heartbeats | [`80480471`](../bugs/compared-with-stale-heartbeats.md) | **Mended.** It fails at `9aeba45`, and passes the same trial there with only that fix. It passes now too, but has become another trial |
| `chaos` 0.1, seed 8103, 8 cores: 22 wrongly refused. Twice before it had no verdict | A killed agent's successor waited 15 s, as if its switch were still served | [It no longer waits](../bugs/dead-agent-waited-its-turn.md) | **Failed**: 373 wrongly refused, and 12 of 831,365 probes dropped. That agent served after 0.4 s, though not amid its process's upgrade this time. A controller needed 47 s and more to vote again, so the faults piled up and the second upgrade gave up. The ten drops shown were at rebooted switches, within 2 s of their excuses' ends (U7). The build was worse, by [a bug that has since been fixed](#seed-8103-on-both-builds). The seed still fails. A first try was stopped while it loaded, to save memory |
| `chaos` 0.1, seed 8101, 8 cores: 16 wrongly refused; before that 111 and 20 | Slow restarts left no majority. The commits that waited then met rebooting switches | None for slow restarts | **Failed**, and spoiled by builds on the same cores: 595 wrongly refused, and 36,207 of 932,568 probes dropped. Controllers were killed again before they had loaded, and the lab gave up waiting for one. The ten drops shown were at a spine that rebooted while all controllers were down, and was not served for 126 s. The history has no excuse for that reboot |
| `chaos` 0.1, seed 9304, and 0.02, seeds 4101 and 8103, 8 cores: 21, 1 and 4 refused | Those that were read had no majority, by slow restarts | None | Not run again: there was no fix to try |
| The release day at full size and on Open vSwitch, 32 cores: 66 and 39 wrongly refused | A fault took the leader while another controller was restarting | None. Two of three are then down, and promise 3 allows the refusal | Not run again: the workload is not in this repository, and only eight cores were free |
| The release day on 32 Open vSwitches, 8 cores: 89 wrongly refused | Far too few cores | None | Not run again, for want of the workload. In its place ran `release --scale 0.0134 --seconds 150` on 32 Open vSwitches, with the leader's kill moved to 30 s, and agents upgraded four at a time. It **failed**: one commit of 3,000 timed out, as the leader was paused while c2 restarted in the upgrade, which took 214 s. None of 469,618 probes was dropped |
| All hosts lose power at full size: 929,290 probes dropped, 10 out of order | 40 million rules can't be refilled in 5 s (U7). The ten were [drops that looked like a later version](../bugs/drop-looked-like-a-later-version.md) | None | Not run again: it had 112 cores on 14 machines |
| `scripts/strict-chaos`, 4 cores: 34 probes dropped, 21 and 39 refused | Refills later than 5 s (U7), and slow restarts | [Partly](../bugs/slow-reboots.md) | **Failed** [at `659d77ce`](#while-late-answers-and-reboots-were-mended), and [on 11 cores](#the-strict-chaos-to-its-end). One more try was ended halfway, by a slip in a script that watched its memory |
| `ChaosIT`, 4 cores: 7 to 496 probes dropped | Those that were read met a refill later than 5 s (U7) | The same | Not run again on four cores, for lack of time. It has [failed twice since](#check-and-the-simulation-while-the-bugs-of-9aeba45-were-mended) on a busy machine, for the same cause |
| `lab fault` on Open vSwitch, 4 cores: 33 dropped. `steady` with reboots, 3 cores: 201 dropped | An agent took 4.2 s to start, and a refill 6.7 s (U7) | The same | Not run again: U7 is open, and their faults were not kept |
| One reboot trial of six with paused controllers | Unknown: its logs were lost | None | Not run again: there is neither a script nor a fix |
| An election 10 s into a cut between two controllers, 3 cores | Unknown. The run passed | None is known. Seed 727215 shows one way to a needless change of leader | Not run again: its workload was not kept |
| The review's `replace_controller.py`, once | Unknown: there are no logs | None | Passed once, with no commit slower than 0.9 s. With no fix, that mends nothing |
| A leader that applied nothing kept its shards (the simulation's seed 203) | Nothing judged a replica's lag then | [`replica_behind`](../../docs/ledger.md#unfit-controllers) | That seed is now another trial. Seeds 1 to 200 passed with `--finale HEALTH`, and in 18 of them a replica applied nothing. A sync that never returns was not run |

### Seed 8103 on both builds

The same workload ran twice more, one run after the other, on the same eight cores, which it kept full. The machine's load average was 50 to 143. No run mixed versions or lost a commit.

| build | probes/s | result | the first kill, to voting | all three killed, to voting; to commits | median commit |
|---|---|---|---|---|---|
| `9aeba45` | 16,313: `--probe-rate 2000` was left out by mistake | **No verdict**: the lab couldn't keep up with the probes. It counted 57 wrongly refused, and 2,255,211 of 9,752,388 dropped | 46 s | 254 and 112 s; 58 and 61 s | 157 s |
| `6fbd7a8c` | 1,996 | **Failed**: 305 wrongly refused, and 1,236 of 1,202,574 dropped. They were not traced | 61 s | 250 and 108 s; 103 and 94 s | 217 s |
| The run in the table above | 1,996 | **Failed**: 373 wrongly refused | 55 s | 110 and 115 s; 48 and 51 s | 56 s |

The times to voting include later kills of the same controller. **Slow restarts are not new**: in an upgrade, a controller served again 38 to 51 s after it had stopped at `9aeba45`, and 30 to 58 s at `6fbd7a8c`.
In both, 10 to 20 s go by before the start gate opens, and 20 to 35 s more, as a rule, before it serves. The new build had five to six times as many refusals in both runs, with an eighth of the probes.

**That was a regression**, and [it is fixed](../bugs/countersigning-while-loading.md): a controller that loaded its ledger voted, and vouched for nobody. Five more runs show it, in this order. They had eight cores of their own, which the
workload keeps full, on a machine whose other cores were busy. The workload was generated by `2f39f20`, and run with `--probe-rate 2000 --switches-per-process 24`. **All five failed.** None mixed versions, lost a commit or took a stale write.

| build | wrongly refused | no majority | a switch was down | others | dropped | median commit | all three killed, to commits |
|---|---|---|---|---|---|---|---|
| `a51df92e` | **406** | 114 | about 20 | about 272 time-outs, nearly all while one controller served alone and another started | 0 of 901,704 | 9.8 s | 38 and 25 s |
| `9aeba45` | **21** | 0 | 20, behind [dead agents](../bugs/dead-agent-waited-its-turn.md) | 1 time-out among those | 0 of 773,174 | 1.2 s | 25 and 25 s |
| `a51df92e`, with vouching taken out of the agents, as an experiment | **34** | 15 | 10 | 9 time-outs | 223 of 879,898 | 5.3 s | 30 and 24 s |
| `2109d2b6`, the fix | **5** | 0 | 5 | 0 | 0 of 823,329 | 2.4 s | 34 and 28 s |
| The same again | **18** | 0 | 12 | 6, among a leader's pauses and deaths; not traced further | 46 of 904,733 | 7.0 s | 29 and 21 s |

- The refusals are sorted by their words, their times and the faults. 108 of the 114 came while the leader was paused and another controller was restarting. That is a slow restart, which the fix doesn't touch; the later runs timed it more luckily.
- Agents logged 298 times that nobody vouched for a controller in the first run, and never with the fix. The last run met the same state as the first, with one controller alone for 24 s, and commits went on.
- Where a switch was down, it was rebooting or cut off. Nearly all of those commits had been sent before that, and had waited for the controllers.
- The 223 and the 46 drops were all at rebooted switches that were refilled late (U7), up to 15 and 6 s after their excuses. The 1,236 above were not traced.
- The experiment was spoiled in its first 68 s by a build on the same cores. The 15 refusals with no majority and 201 of its drops fell then, or just after. Thread dumps were taken of its second start of all controllers, which was work and no wait.
- **The lab's excuses for reboots were too long here.** When all controllers are killed, it counts each as absent until the last is ready. So some excuses lasted minutes while commits flowed, in both builds, and "0 dropped" says little of those switches.
  Judged without them, a rebooted switch dropped its last probe at most 4 s after its agent served at `9aeba45` and in the first run of the fix, and 15 s after at `a51df92e`.
- **The new build is still slower**, by the medians. It took 85 s to load against 65 s (tests ran beside the later runs while they loaded), and its switches and agents took more CPU under commits. That was not traced to any one fix.

After the fix the simulation's seeds 1 to 1000 passed every check. It exited with 1, since no seed reached `LOST_COMMITS_ON_FEW_SWITCHES`. The fix changes no core.

## The check under load

Every run of [that check](../../docs/audit.md#overlapping-faults-under-load) since the reviews of `9aeba45`, whose own 15 runs with 645 faults found U1 to U8. All had **five cores** of a machine whose load
average was 100 to 220 (23 for the first), and from 1004 on two or three runs shared those cores. So a controller took 20 to 60 s to restart, and runs with dense faults committed little.
None used `--allow`. "Light" stands for `--quick-compiler --rate 20 --probe-rate 1000`. Drills had `--quick-compiler`, but for 1005. Seed 1003 was not used.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 1001 | `601b59f` | The first two schedules of faults, as the check was then | 1,507 | 408,054 | **failed**: `dropped-after-stall` (U1), `dropped-after-reboot` and `rebuilt-late` (U7), `switch-epoch-fell` (U6), `wrong-reason` (U5), and one `wrong-refusal` as all switches rebooted, which was not traced |
| 1002 | `601b59f` | The same, `--dataplane ovs` | 5,219 | 162,525 | **failed**: `rebuilt-late`, `switch-epoch-fell`, `wrong-reason` |
| 1004 | `9aeba45` | `--rate 20 --probe-rate 1000 --gap .6 --seconds 120 --forge`, with eight of the later faults | 2,675 | 355,574 | **failed**, as it should: `undone` (A2), `exit-code` (A7), `wrongly-accepted` (A8), `certificate` and `member-certificate` (A1), `agent-came-back` and `no-exit` (S6), `dropped-after-stall`, `answered-late` (U8). All 27 forgeries were noticed. The check was wrong twice: it blamed the alarm of a clock that it had stepped, and started two agents at once |
| 1005 | `9aeba45` | `--drills restore,bad-backup,refill-stall,old-disks,outlived-start --forge` | 3,559 | 161,960 | **failed**, as it should: `token` (K11), `backup` (L3), `flow-missing` (S1), `reused-number` (K2), both findings of A1. All 11 forgeries were noticed |
| 1006 | `2ea027c` | Light, `--upgrade-from` `9aeba45`, `--faults none --seconds 1` | 6,255 | 543,326 | **failed**: A1, A8 and U5, which were not yet fixed. The check was wrong once: it wanted the earlier build to refuse `raise-level`, which has no level to go to |
| 1007 | `9aeba45` | `--drills full-disk,forced-start,snapshot,founder` | | | **not finished**: `full-disk` (L4), and `hitless backup` still ran after nine minutes. It was stopped in the second drill to free the cores |
| 1008 | `9c6466cc` | `--drills restore,forced-start,dry-runs,hellos,claims` | 1,640 | 98,592 | **failed**: `token` (K11), `outage` (A3) and A1, which were not yet fixed |
| 1009 | `9c6466cc` | Light, `--seconds 120` | 436 | 158,059 | **failed**: A1 |
| 1010 | `a387fa72` | `--drills restore,claims,hellos,old-disks,outlived-start,founder` | 1,872 | 94,510 | **failed**, in `old-disks` alone: `reused-number` (K2), and `dropped`, which is [new](verdicts.md#what-was-found) |
| 1011 | `a387fa72` | `--dataplane ovs --quick-compiler --rate 20 --seconds 120 --gap 1.5` | 591 | 129,140 | passed, with 32 faults |
| 1012 | `bbbb8925` | As 1006 | 6,262 | 574,419 | passed |
| 1013 | `6a170731` | `--drills old-disks,bad-backup,refill-stall,snapshot,full-disk` | 4,671 | 167,601 | **failed**: `old-disks` as in 1010; `flow-missing` (S1, not yet fixed); one `member-certificate`, which is [new](verdicts.md#what-was-found) |
| 1014 | `3c302dd1` | Light, `--seconds 120 --gap 1.5` | 835 | 173,623 | **failed**: `dropped-after-reboot` and `rebuilt-late` (U7: the agent took 6 s to start). 36 faults |
| 1015 | `eb2df52b` | As 1006 | | | **not finished**: [the lab's relays collapsed](verdicts.md#what-was-found) in the second upgrade, so no controller reached another. Not judged |
| 1016 | `eb2df52b` | `--drills restore,old-disks,refill-stall,forced-start` | 940 | 90,686 | **failed**, in `old-disks` alone: `dropped` (U9), and `reused-number` for versions (K2) |
| 1017 | `0eff9149` | As 1011, with `--forge` | | | **not finished**: the same collapse, at the same time. Not judged |
| 1018 | `0eff9149` | Light, `--gap .4 --seconds 100 --faults late-call,late-request,lost-answer,long-stall,stale-agent,wrong-clock` | | | **not made**: the lab never became ready, at the same time |
| 1019 | `0eff9149` | Light, `--gap .3 --seconds 45 --faults late-request,long-stall,stale-agent`, alone on its cores | 796 | 76,730 | passed, with 16 faults |

### With the corners

Five cores again, one run at a time, at a load average of 30 to 90. All but 2003 had `--quick-compiler`, and none `--allow`. The rows are in the order of the runs, and each commit is that of the system.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 2001 | `2494707e` | Light, before the sixth schedule | 1,072 | 272,011 | **failed**: one `answered-late` (U8). 82 faults |
| 2004 | `2494707e` | `--drills in-force,drift,removal,hostile-window` | 1,724 | 45,792 | **failed**: `taken-back` (K13), `in-force-on-drift` (K9), `bad-rollback`, `leak` and `token` (U3, K6). The removal was refused, since the drill didn't yet wait out the minute for which a version is kept |
| 2002 | `2494707e` | `--dataplane ovs --rate 20 --seconds 120` | 611 | 113,930 | **failed**: two `answered-late` (U8). 74 faults |
| 2005 | `2494707e` | `--drills failed-commit,cancel-handover,false-marks` | 1,495 | 37,470 | **failed**: `waited-for-unchanged` in all three cases (K14, U4), `cancel-missed` during a hold (K27). The check was wrong: it changed no mark, and now makes sure that it has |
| 2006 | `2494707e` | `--drills fine-print,slow-path,false-marks,revoked-controller` | 1,876 | 48,931 | **failed**: `never-settles` (S4), `held-by-agents` (K30), `stolen-switch` (K12) |
| 2003 | `2494707e` | The reviewers' own copy of the check, `--rate 20 --probe-rate 1000 --seconds 120` | 918 | 161,240 | **failed**: one `answered-late` (U8); `dropped-after-reboot` and `rebuilt-late` (U7). All switches rebooted, and were still blank 10 s later, when all controllers were killed. 51 faults |
| 2007 | `5dd9de5a` | `--rate 40 --probe-rate 1000 --seconds 120 --gap .8 --forge`, with the sixth schedule and 17 other faults, none of which loses a disk or reboots | 1,938 | 147,738 | **failed**: `taken-back` (K13), four `answered-late` (U8), and seven `dropped-after-stall` behind overlapping pauses of 17 s (K10). 69 faults. No forgery was missed |
| 2010 | `5dd9de5a` | `--dataplane ovs --drills drained-window,stalled-window,declined-commit,fine-print,hostile-window,removal` | 1,931 | 66,094 | **failed**: `in-force-after-removal` (K9), and each of the first three drills, which is [new](verdicts.md#what-was-found). `hostile-window` passed |
| 2011 | `91ee332f` | `--drills in-force,slow-path,cancel-handover,failed-commit` | 1,688 | 40,074 | **failed**, in `failed-commit` alone, as in 2005 |
| 2012 | `91ee332f` | `--dataplane ovs --rate 40 --seconds 75`, with the sixth schedule and 12 other faults, none of which loses a controller's disk or reboots | 1,632 | 68,435 | passed, with 30 faults |
| 2008 | `80480471` | `--drills failed-commit,old-disks,revoked-controller` | 1,619 | 53,394 | **failed**: `waited-for-unchanged` in the two cases that are left of K14, and `reused-number` (K2). No probe was dropped |
| 2009 | `80480471` | Light, `--leaves 18 --seconds 50`, with seven faults that only pause, cut, evict or hand over | 641 | 84,135 | passed, with 15 faults |

The three new bugs were first shown by scripts of their own on `2494707e`, each three times of three, and never in its control. A fourth script, for a late answer to a new token, showed nothing: its controller had noticed the cut by then.

### After the last fixes

By a reader who wrote none of them. Each run had five cores, at a load average of 20 to 120, and was made once, with no `--allow`. `e38ce2ec` has every fix, and its two runs were made side by side.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 2901 | `3ec1288e` | `--quick-compiler --drills restore,forced-start,outlived-start,founder,drained-window,stalled-window,hostile-window` | 2,118 | 105,948 | passed |
| 2902 | `e38ce2ec` | Light, `--seconds 120 --gap 1.5` | 1,673 | 228,389 | **failed**: two `answered-late` (P21, U8). A 503 came after 5.0 and 4.6 s for a `timeoutMs` of 500, since the token couldn't be checked with no majority. Nothing else, in 41 faults |
| 2903 | `e38ce2ec` | The same, `--dataplane ovs` | 2,033 | 290,589 | **failed**: three `rebuilt-late` (P45, U7), all in one reboot of ten. That agent took 4.8 s to reach its switch, and served after 6.9 s. Nothing else, in 58 faults |

The same reader's scripts tried the two mends of `fb12777d`, on real processes at `3ec1288e`. These are all their runs.

| run | result |
|---|---|
| [An admin token tries to make another](../bugs/hold-and-restore-kept-tokens.md) while a restore is confirmed | passed, 3 of 3: it got a 403, and was revoked |
| The same, but it ends the hold first, and holds the cluster again afterwards | **failed**, 3 of 3: the new token outlived the restore. A paused agent slowed the confirmation, and the script knew when that began |
| [A wrong start's leader runs on](../bugs/wrong-start-erased-newer-disks.md), and the two newer disks start 12 s apart | passed: both waited, and all had the acknowledged version once the third was emptied |
| Both start together, after the wrong start's leader was paused 34 times; and after 40 changes of leader | both passed |

### A later check

By a reader who wrote none of the system, on five cores at a load average of 40 to 130, with no `--allow`. Each run was made once, at `659d77ce` but for the last. "More faults" came from a script that is not kept here:
a switch drifts and its agent dies, or it reboots; two agents in turn are replaced while paused; evictions, confirm windows, upgrades and hangs meet a failover. No run lost a commit, mixed versions or read stale data.

| seed | options | versions | probes | result |
|---|---|---|---|---|
| 4001 | Light, `--seconds 120` | 533 | 180,105 | **failed**: `dropped-after-reboot`, `rebuilt-late` (U7). 68 faults |
| 4002 | The reviewers' copy, `--dataplane ovs --rate 20 --seconds 100` | 1,125 | 111,428 | **failed**: two `answered-late` (U8); one `committed-late`, by 14 s, as the majority was lost (C7); one `wrong-refusal`, of a commit that waited behind its tenant's others, which waited for switches that had just fallen silent. 41 faults |
| 4003 | `--quick-compiler --drills in-force,drift,removal,failed-commit,declined-commit,hostile-window,stalled-window` | 2,404 | 134,850 | **failed**: `in-force-on-drift` (K9), and `waited-for-unchanged` in the two cases of K14 |
| 4004 | Light, `--seconds 130 --gap .3`, with only more faults | 1,300 | 197,872 | **failed**: one `answered-late` (U8), a 200 that came 4.7 s late. 43 faults |
| 4005 | The same on Open vSwitch | 1,314 | 122,260 | **failed**: one `rebuilt-late` (U7), one `answered-late` (U8). 46 faults |
| 4006 | The reviewers' copy, light, `--seconds 100 --gap 1.5` | 1,040 | 157,941 | **failed**: `dropped-after-reboot` and `rebuilt-late` as all switches rebooted (U7); 60 `answered-late` on starved controllers (U8). 34 faults |
| 4007 | `--dataplane ovs --quick-compiler --rate 20 --seconds 100 --gap 1.5 --bulk 200` | 1,349 | 110,880 | **failed**: `rebuilt-late` in one reboot (U7). 27 faults |
| 4008 | `--dataplane ovs --quick-compiler --drills restore,cancel-handover,drained-window,fine-print` | 991 | 42,120 | **not finished**: `fine-print` can't forge a version above 255, which every tenant has after `restore`. The record until then has no finding |
| 4009 | At `f518d002`. Light, `--seconds 80 --gap .4`, with seven of those faults and four of the check's, and no reboot | 594 | 133,246 | passed, with 28 faults |

The same reader's scripts, on real processes at `659d77ce`. These are all their runs.

| script | result |
|---|---|
| A distrusted edge returns while its tenants commit elsewhere, about 30 times a second | **failed**, 3 of 3, with 50 or 100 ms each way to its agent: its links stayed closed until the commits ended. It passed with 25 ms, with none, and twice with no commits |
| A commit with 15 s on a slow switch, beside its tenant's commits with 500 ms on another | **failed**, 5 of 6, beside 40 a second: it was refused. Beside 10 a second it was only delayed, and one run never slowed the switch. No control failed. At `f518d002`, after [the fix](../bugs/commits-that-undid-others.md), it passed 4 of 4 |
| An evicted edge returns under such commits, and its agent is paused 15 s later | passed, 6 of 6, with 50 to 150 ms: no probe was lost. Once, with 150 ms, it still counted as evicted |

### The last check

By a reader who wrote none of the system, on eight cores at a load average of 7 to 95, with no `--allow`. They ran one at a time, but for short scripts beside 4803 and the first 4804. A seed was run again only after the system had been fixed. No run lost a commit, mixed versions or read stale data.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 4801 | `14a3d518` | Light, `--upgrade-from` `9aeba45`, `--faults none --seconds 1` | 5,690 | 428,756 | passed |
| 4802 | `a30c8c19` | `--quick-compiler --rate 20 --seconds 120 --gap 1.5` | 1,896 | 442,806 | **failed**: a leaf [crashed](../bugs/answer-crashed-the-switch.md) as its agent was upgraded, and was down for 145 s. So `crash`, `never-serves` and `no-exit`. Every `wrong-refusal` and `wrong-reason` named it, and all 55,039 drops were of tenants with hosts there. Also `rebuilt-late` as the other five rebooted (U7). 49 faults |
| 4803 | `a30c8c19` | The same, `--dataplane ovs` | 1,523 | 98,952 | passed, with 46 faults |
| 4804 | `a30c8c19` | `--quick-compiler --drills restore,fine-print,drift,removal,drained-window` | | | **failed**, and not finished: a leaf crashed likewise during the restore, which then waited for it. The rest was not judged |
| 4804 | `c681bb17` | The same, with the fix of that crash | 1,161 | 50,811 | **failed**: one `in-force-on-drift`, the write with no agent (K9) |
| 4802 | `c681bb17` | As before | 1,334 | 301,752 | **failed**: `rebuilt-late` and `dropped-after-reboot`, as all six switches rebooted (U7). By the judge as it is now, also one `alarm`, of a failed commit. 51 faults |
| 4805 | `c681bb17` | As 4801 | 5,213 | 327,175 | passed |
| 4806 | `c681bb17` | `--dataplane ovs --quick-compiler --rate 20 --seconds 70 --gap .4`, with eight of the "more faults" and `tamper`, and tables [set to drop a miss](../bugs/miss-went-on.md) | 1,175 | 54,364 | **failed**: one `alarm`, of a switch that was found wrong. It passed a judge that took such alarms, which was [then withdrawn](changed-tests.md). 42 faults |

The same reader's scripts, on real processes. These are all their runs.

| script | result |
|---|---|
| Connections open and close at a built-in spine | **failed** at `a30c8c19`: it crashed after 4 s and 7,206 connections. At `c681bb17` it bore 125,460 in 40 s |
| [Confirmations beside a blocked `replace`](../bugs/confirmation-behind-a-replacement.md), at `ed30be4b` | passed twice, with 16 and 8 tenants. The rollback was late |
| [A flood of link reports, and a lost identity entry](../bugs/link-reports-and-false-clones.md), at `ed30be4b` | passed, once each |

### A check with more kinds of fault

By a reader who wrote none of the system, on five cores at a load average of 45 to 140, one run at a time and with no `--allow`. A controller took 20 to 60 s to restart.
All had `--quick-compiler`, and but for 5008 and 5010 `--rate 20`. From 5003 to 5010 they had `--lab-option=--aot`. The faults that are given in words were the reader's own, and are not in `audit/load/`.
No run mixed versions or read stale data, and none lost a commit while a majority of the disks was intact.

A second judge, which shares only the table of streams with the first, read every record but those of 5008 and 5011. It looks for a moment at which each version was committed, came into force and was collected
that fits every answer, probe and dump. It judges no time limit and no reason of a refusal, and excuses losses beside a pause or an eviction. It found only the missing flows of 5007, and 218 probes lost with them.
Its first draft also failed 5001, since it gave a rebooted switch 30 s whether or not a controller ran.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 5001 | `d29382e3` | `--probe-rate 1000` | 703 | 223,944 | **failed**: `rebuilt-late` (U7), as all switches rebooted. 87 faults |
| 5002 | `d29382e3` | `--dataplane ovs --seconds 130 --bulk 200` | 1,596 | 158,509 | **failed**: `rebuilt-late` (U7), and an `alarm` about two rebooted switches, raised as the cluster returned from an outage. 77 faults |
| 5003 | `d29382e3` | Every link delayed by 40 ms, pauses of 50 ms to 3 s, control paths of up to 1.2 s, capacities lowered to what is in use, and `cluster hold` | 1,163 | 129,970 | **failed**: `alarm`, for the holds that the reader had asked for. No probe was lost. 32 faults |
| 5004 | `d29382e3` | `--dataplane ovs`: restarts with saved flows under an agent that runs, is paused, or is down from before the save; `handover` | 1,421 | 78,125 | passed, with 31 faults |
| 5005 | `d29382e3` | Five voters, the faults of controllers, and a sixth voter | 1,250 | 135,231 | **failed**: `members`, since the sixth was no voter after 150 s, of which the last 60 had no fault; and 12 `wrong-refusal`. In that time a read took 0.5 s and the leader missed its roll calls. Starved cores (U8) are the likely cause, and it was not traced. 22 faults |
| 5006 | `d29382e3` | Tables of 1,000, switches and controllers paused for 20 s and more, lowered capacities, `agent-upgrade`, `handover`, `evict` | 1,292 | 118,873 | **failed**: 786 `dropped` and an `alarm`. A leaf that was in the way of a tenant's commits (K14) was evicted, which closed its links. 37 faults |
| 5007 | `1a69c147` | As 5004 without `handover`, and with agents killed after the save | 1,247 | 77,559 | **failed**: `flow-missing`, twice: an agent that returned deleted saved flows that were right, which is [the cost of the latch](../bugs/saved-flows.md#the-latch). No mix |
| 5008 | `1a69c147` | `--drills fine-print,in-force,failed-commit,hostile-window,founder,forced-start,old-disks` | 2,666 | 99,402 | **failed**: two `waited-for-unchanged` (K14), and `reused-number` in `old-disks` (K2) |
| 5009 | `1a69c147` | `--leaves 18`, short pauses of switches, `agent-pause`, `handover`, `slow-control` | 758 | 96,145 | passed, with 77 faults |
| 5010 | `1a69c147` | Five voters and `--rate 8`: `pause`, `isolate`, and two of the three disks with the last commits lost while the third sleeps | 527 | 44,276 | passed, with 12 faults |
| 5011 | `b62c2254` | `--probe-rate 1000`, `--upgrade-from` `9aeba45`, `--faults none --seconds 1` | | | **not finished**: it was stopped after ten minutes, for lack of time, in or after the second upgrade. Not judged |

The judge of `b62c2254` still fails the alarms of 5002 and 5006, [and rightly](#a-second-reading-of-drains-holds-and-alarms). The same reader's scripts, on real processes, and all their runs:

| script | result |
|---|---|
| A leaf is added while a spine's agent is down | **failed** at `d29382e3` and at `1a69c147`: three of three commits that changed only another leaf were refused, and an automatic rollback waited. With the agent down and no edit, the commit was in force |
| A controller is replaced 21 times, in case the agents drop its address while it is made a voter | passed at `d29382e3` |

## A second reading of drains, holds and alarms

On **five cores** of a machine whose load average was 60 to 200, at `6a6a6a66` unless it says otherwise. Up to three of the small labs shared those cores.

| run | result |
|---|---|
| The check under load, seed 5011 again: `--upgrade-from` `9aeba45`, `--faults none --seconds 1 --quick-compiler --rate 20 --probe-rate 1000` | **failed**: one `answered-late` (U8), of 4.6 s, at a controller that had just gone back to `9aeba45`. Nothing else, in 7,063 versions and 663,563 probes. It took 12.5 minutes |
| A link holds a packet for 3 to 8 s while its tenant commits: with no other fault, with either agent or both killed, with both restarted, and with the owner killed | none of 7 packets lost. The script then **gave up**, since the killed owner was not ready after 90 s, beside two other labs, and its logs were not kept. That case passed when run again beside one lab, with the mend below |
| A tenant is moved off a wrong cable that has been pulled out | **failed**: `COLLECTED` after 60.2 s, and after 0.8 s with the cable still in. With [the mend](../bugs/slow-links.md), 0.8 s. A first try had no verdict, since its leaf had no other link |
| One tenant commits without pause as its link is cut, with that mend | 25 commits in 8 s, the slowest in 0.78 s. Before the cut, 35 and 0.43 s |
| 1,770 rules into a table of 2,000, beside three busy tenants | passed three times, in 1.6 to 1.7 s. All 206 other commits succeeded, the slowest in 0.9 s |
| A window of 2 s ends beside a blocked `replace`, a blocked change, and one that names its `baseVersion` | passed: each rolled back after 2.1 s. The first two followed it, and the third was a `CONFLICT` |
| All controllers pause for 8 s during a refill, and then its agent is killed, with that mend | passed: no alarm for the pause, and one 5.2 s after the kill. In six earlier tries the damage was mended too soon for any alarm |
| `chaos --scale 0.001 --seconds 25` with only these faults: every control path 4 s slow, and 19 rules of each switch corrupted | **failed**: 18 wrongly refused. The agents mended the rules by themselves |
| The same with 150 rules, while the agents restart | **failed**: 918 mixed, 1,151 dropped and 51 wrongly refused. The two mixes that were read had met a corrupted rule. That would have failed `./check`, [and is now excused](changed-tests.md) |

The first run of seed 5011 had not hung: its logs show steady progress until a time-out's SIGTERM, after 430 s. That also ended the process that dumps tables, and the check then waited for it for ever. It now ignores that signal.

The alarms of seeds 5002 and 5006 are from before [their fix](../bugs/false-alarms.md), and are what it forbids. In 5006 the leaf had been cut off for under 4 s. In 5002 they came as the controller returned from faults of its own,
about two switches that were running again, and were whole 3 and 5 s later.

### With every fix

By a reader who wrote none of the system, one run at a time and with no `--allow`. Seeds 5801 to 5804 had ten shared cores at a load average of 40 to 140, and the rest fifteen at 20 to 30.
All had `--quick-compiler`, and all but the drills `--rate 20`. Runs with faults had `--seconds 100`. The system's code is the same from `085038fa` to `461315e3`.
The faults in words and the second judge are those of the check above. No run mixed versions or read stale data, and none lost a commit while a majority of the disks was intact.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 5801 | `7df9f48d` | Every link delayed by 40 ms, and all faults | | | **not made**: the reader had included a restart of Open vSwitch, on the built-in switch. Not judged |
| 5802 | `6306298e` | `--drills restore,false-marks,revoked-controller,founder,forced-start,old-disks` | 2,388 | 98,671 | **failed**, in `old-disks` alone: `reused-number` (K2), and 234 `dropped` in 2 s, which is [what is left of U9](../bugs/restore-closed-open-links.md) and was new |
| 5803 | `085038fa` | `--gap .7`. Every link delayed by 40 ms, switches paused for 50 ms to 10 s, control paths of up to 1.2 s, `handover`, `late-call`, and agents and controllers that are cut off, paused or replaced | 1,350 | 237,581 | passed, with 61 faults and no loss excused |
| 5804 | `47fce72a` | `--dataplane ovs --gap .5`. Restarts with saved flows under an agent that runs, is paused, is down or is killed after the save; `kill`, `handover`, `agent-upgrade`, `cut-control`, `tamper`, `late-call` | 814 | 83,949 | **failed**: `flow-missing` at two leaves, whose agents returned during an outage of the controllers and deleted saved flows ([the cost of the latch](../bugs/saved-flows.md#the-latch)). Two `wrong-reason`, while the majority's second member was still starting: probably [the wait for its word](verdicts.md#what-was-found). 69 faults |
| 5805 | `47fce72a` | `--probe-rate 1000`, `--upgrade-from` `9aeba45`, `--faults none --seconds 1` | 5,243 | 318,727 | passed |
| 5806 | `47fce72a` | The check's own faults | 1,094 | 283,615 | **failed**: 24 `dropped` in 60 ms. A rebooted leaf was evicted while it was blank, which [closes its links](../../docs/overload.md#silent-switches). They opened 0.6 s after a dump had shown it whole, where the judge's excuse ends, and 1.3 s after its refill began. 63 faults |
| 5807 | `47fce72a` | The same, `--dataplane ovs` | 1,571 | 81,489 | passed, with 49 faults |
| 5808 | `461315e3` | As 5802, with `outlived-start` for `forced-start` | 2,330 | 80,089 | **failed**, in `old-disks` alone: `reused-number` (K2), and 201 `dropped` (U9) |
| 5809 | `461315e3` | Much as 5803, with `zombie`, `isolate`, `lost-answer`, `fourth-voter` and `dies-in-force` | 1,312 | 262,179 | passed, with 71 faults and no loss excused |
| 5810 | `461315e3` | `--dataplane ovs --drills fine-print,bad-backup,hostile-window,in-force` | 1,472 | 38,868 | passed |

The second judge read 5803 to 5807 and 5809. It failed only 5804, for the missing flows and for 6,392 probes that were lost from the first of those restarts until the last refill.
The same reader's scripts, on real processes, and all their runs:

| script | result |
|---|---|
| A leaf is added while a spine's agent is down, as above | passed at `461315e3`: no commit was refused, and the rollback came |
| One controller warms up, a second is killed, and a leaf's agent restarts | **failed** at `47fce72a`, 2 of 2: commits of 2 s on that leaf were refused until 7.7 s after its agent served, while one on another leaf was committed. It passed at `9aeba45`, 2 of 2, and with [the fix](../bugs/countersigning-while-warming-up.md), 2 of 2 |

## A check that found a livelock

By a reader who wrote none of the system, on four cores at a load average of up to 150, one run at a time and with no `--allow`. All four checks had `--rate 20`. "The review's" is the check that first judged `9aeba45`.
No run mixed versions, read stale data or lost a commit.

| seed | commit | options | versions | probes | result |
|---|---|---|---|---|---|
| 6001 | `58725898` | `--quick-compiler --probe-rate 1000` | 2,018 | 439,377 | **failed**: 15 `wrong-refusal`, on starved controllers (U8). One tenant had wave after wave aborted for 7 s, which led to [a livelock](../bugs/old-commits-undid-every-wave.md). 75 faults |
| 6002 | `58725898` | The review's, `--dataplane ovs --probe-rate 500` | 116 | 127,516 | passed, with 56 faults, but shows little: most commits got no outcome |
| 6003 | `58725898` | `--quick-compiler --dataplane ovs --probe-rate 500 --seconds 100` | 1,140 | 132,898 | passed, with 52 faults |
| 6004 | `58725898` | The review's, `--probe-rate 1000 --seconds 100 --gap 2`, and the quick compiler | 969 | 151,661 | **failed**: one `wrong-refusal`. It waited 7 s behind its tenant's other commits, while a leaf rebooted and a record took up to 1.6 s. Not traced further. 14 faults |

The same reader's scripts, on real processes, and all their runs:

| script | result |
|---|---|
| One tenant commits 20 times a second over a control path of 50 ms, and the agent is down for 11 s | **failed** at `58725898`: none of the 774 commits of the next 40 s succeeded. With no outage, or one of 3 s, all did. It passed at `8d837918`, with 767 of 767 |
| The same on Open vSwitch, 50 times a second and with no delay | **failed** at `58725898`: 807 of the first 907 were refused. It passed at `8d837918`, with 1,779 of 1,779 |
| 20,000 odd packets meet 8 random policies, on each kind of switch (seed 6012) | passed at `58725898`: the well-formed ones went as a model says, and all went alike on both. Only a VLAN tag's priority bits differed, which Open vSwitch sometimes keeps. Both forward a packet whose IP checksum or version is wrong |
| Two tenants of 4,500 rules and up to 1,200 attachments commit, time out and roll back on Open vSwitch, while agents and controllers fail (seed 6011) | passed at `8d837918`, with 18 faults, 136 versions and 16,075 probes, none lost or mixed. Two runs at `58725898` **failed** by the script's own faults, with no probe wrong: it wiped the disks of agents that ran, and then gave a new agent the old one's control socket |

## After the false alarms were mended

On **three cores** of a machine whose load average was 60 to 80.

| run | result |
|---|---|
| The simulation, seeds 5400 to 5699, and `KnownCablingBugsIT` | passed |
| The check under load at `90a63f44`, seed 4451, light, `--seconds 110 --gap .4`, with the kinds of fault of that seed's first run, whose options were not kept | **failed**: `rebuilt-late` and `dropped-after-reboot` (U7), one `answered-late` (U8), and three `flow-missing`: a leaf still lacked deleted rules 6 s after its agent served, during a handover and other agents' starts. Its agent's log has them put back after 7 to 9 s. Agents took up to 40 s and more to serve. Both [alarms](../bugs/false-alarms.md) that were raised were true by the judge. 89 faults, 153 versions and 158,331 probes |

## While late answers and reboots were mended

Each run was made once, on **four cores** of a machine whose load average was 60 to 130. The two seeds had the options of their runs above, which had five cores.

| run | commit | result |
|---|---|---|
| `scripts/strict-chaos` | `659d77ce` | **failed**: 201 of 3,224 commits wrongly refused, 8,250 probes dropped and 7 [out of order](../bugs/slow-reboots.md). It took 9 minutes, with all four cores busy. A controller needed over a minute to serve again, so the faults piled up and left no majority. The drops that were read were at a rebooted switch |
| The check under load, seed 2902 | `fed85628` | **failed**: ten `answered-late` (U8), by up to 5.4 s, at controllers that had begun to serve within the last 10 s. Some got no answer before the client gave up. None was a 503 for a token's check. Nothing else, in 40 faults, 1,050 versions and 268,149 probes |
| Seed 2903, on Open vSwitch | `fed85628` | **failed**: ten `rebuilt-late` (U7), all in the same reboot as before. Its agent reached the switch after 5.7 s, and served after 9.4 s. One `answered-late` (U8), 12 s after a controller began to serve: a 503 that waits for nothing took 4.6 s. Nothing else, in 57 faults and 399,535 probes |

## While the audit trail and the API's front were mended

On three cores of a machine whose load average was about 100.

| run | result |
|---|---|
| Twenty refusals, a denial and a commit that waited for a paused agent, then `kill -9` of their controller | passed: all were in the trail, the commit as `BEGUN` |
| 100 commits beside 300 connections without a token, which were denied 730 times a second | All succeeded, in a median of 0.4 s. The flood's sender shared their process and the controllers' cores |
| `python3 -m audit run`, `ControllerProcessIT`, `OperatorIT` | passed |
| The check under load, seed 2902, `--quick-compiler --rate 20 --probe-rate 1000 --seconds 120 --gap 1.5`, at `8d6bac6a` | **failed**: six `answered-late` (U8) in two bursts, each printed at a controller whose start took 80 s; 54 `dropped-after-stall` behind a spine that hung for 9.5 s, [over a link that was still cut](#three-leads-traced). Nothing else, in 40 faults. Its judge was interrupted, and run again on the record |

## With links being proven, and the fixes of busy edges and replies

On a busy machine of 32 cores.

| run | commit | result |
|---|---|---|
| `release --scale 0.25 --seed 4901`, on 19 cores | `14a3d518` | **not judged**: its caller's time limit ended it after the last commit |
| The same | `a30c8c19` | passed: 600 switches, 6,000 commits with none refused, 7,784,326 probes with none lost, and nothing rewritten. The agents' upgrade took 251 s |
| The simulation's seeds 1 to 3,000 | `6786bb1c` | **failed** at seed 2819: [a proof was lost](../bugs/proof-lost-behind-a-hello.md). They passed with that and the later mends |
| The planted bugs, the integration tests and the quick audit | `6786bb1c` | passed |
| The testers' scripts for [a busy edge](../bugs/edge-always-a-flip-behind.md), [stale slices](../bugs/slices-waited-for-room.md), [a bridge's groups](../bugs/set-up-wiped-a-bridge.md) and [the switch's crash](../bugs/answer-crashed-the-switch.md) | each fix's branch | passed, once each |

## While links were first drained

Each run was made once, on **four cores** of a machine whose load average was 90 to 160. "Before" is `195772e6`, and "after" has [the fix](../bugs/slow-links.md).

| run | result |
|---|---|
| The review's script for stalled switches and a slow link, after | passed: none of 15 packets lost |
| A tester's script for [a starved commit](../bugs/starved-of-room.md), before | passed: it committed after 1.6 s |
| `steady --scale 0.02 --rate 200`, after, in 96 processes and more | **failed, with no verdict**: far too much for the cores. 40 commits a second were done, 2,768 wrongly refused and 28,289 probes dropped, and the lab often heard nothing from the switches for seconds. It was not run before. A `pressure` that followed was stopped |
| `steady --scale 0.005 --rate 100 --seconds 40` | Overloaded too. Before, it **failed**: 15 wrongly refused, and `collectedMs` was 3,236 at the median and 27,588 at p99. After, it passed, with 8,433 and 28,825 |
| `steady --scale 0.001 --rate 20 --seconds 30`, after, at a load average of up to 200 | passed, though starved: a small commit took 1,461 ms at the median, and collection 1,407 |
| The same on Open vSwitch, without the fix (`8d6bac6a`), at a load average of 121 | passed, overloaded: 12 commits a second, and `collectedMs` 10,042 at the median |
| The same with it (`9842feee`), at 200 | **failed**: 6 a second, 50 probes dropped and 2 out of order. The ten that the report shows, of several tenants, all entered leaf-1 within 0.3 s |
| Once more to compare, at 132 | **failed**: 13 a second, `collectedMs` 8,225, and one probe of 119,951 dropped. It was sent after its version was in force, and 5 s before the older one was `COLLECTED`. Both losses look like [full queues of a starved switch](../decisions/paused-open-vswitch.md), to which the new frames would add. That was not shown |

## What draining links costs

"With" is `bc9b0bc5`, and "without" is the same with [the fix](../bugs/slow-links.md) taken out. They ran in turn on **eight cores** of a machine whose load average was 50 to 125, and a build sometimes shared those cores.
These are all of the runs of `steady --scale 0.001 --rate 20 --seconds 30 --no-aot`, but for one that was started by mistake and stopped within seconds. **All passed, and none dropped a probe.** Times are in ms, as median / p99.

| switches | probes a run | in force, without | with | `collectedMs`, without | with |
|---|---|---|---|---|---|
| Built-in | 44,000 | 80 / 276 | 83 / 286 | 529 / 657 | 565 / 703 |
| Open vSwitch, `--probe-rate 300`, controllers with the quick compiler only | 13,000 | 119 / 236 | 165 / 321 | 544 / 636 | 617 / 747 |
| Open vSwitch, at the usual probe rate, which fills the cores | 89,000 | 501 / 1,430 | 1,236 / 2,701 | 652 / 1,338 | 1,285 / 4,534 |
| The same, with all agents in one process | 89,000 | 324 / 923 | 697 / 1,657 | 597 / 886 | 1,011 / 2,662 |

In the second row Open vSwitch used 67 s of CPU against 57, and in the fourth 145 against 138. The drops on four starved cores, above, did not come back, and their cause is still not shown.

| other runs | result |
|---|---|
| Three busy tenants with timeouts of 0.7 to 10 s, and one that swaps 300 rules on a nearly full table, on four cores, as their link is cut | Nothing was refused, with or without. With it, `COLLECTED` took 12.9 s against 0.9, and a swap up to half of its `timeoutMs` (5.4 s against 0.9). Once the link was called silent, 0.7 s again |
| The same while their spine is paused for 10 s | Alike: both refused one swap with a timeout of 2 s as `TABLE_FULL`, and nothing else |
| A link of the fabric that has no cable | With it, the first `COLLECTED` took 5.4 s, and 5.2 s after its agent's restart. Later ones took 0.7 s or less, as all did without |
| A commit over a wrong cable, to be `COLLECTED` | **No verdict** for either: the script waited until it was stopped, for what [is not said](../../docs/fabric.md#which-cable-is-which) while a link is closed |
| `pressure --scale 0.001 --rate 20 --seconds 30`, with, on four cores | passed |
| That `steady` with agents and switches of `9aeba45`, while its controllers are upgraded, on four cores | passed. The upgrade outlasted the commits |
| `chaos --scale 0.001 --rate 20 --seconds 40`, with | **failed**: 75 wrongly refused, and nothing else. The ten that are shown had waited for switches, while agents were upgraded and a controller took half a minute to start. None of them lacked room or a row. This was not run without the fix |
| To compare, the same with `--probe-rate 300`, the quick compiler and no rehearsal | Both passed. Without, in force took 231 / 2,015 and `collectedMs` 846 / 22,227. With, 589 / 5,888 and **5,382 / 41,079**. The load average was higher then. See [below](#three-leads-traced) |

### Three leads, traced

**Seed 2902's 54 probes were lost in a cut link, and the judge was wrong to count them.** That build drained no links, and no switch took a write from 10 to 70 s, as two controllers were down. So no version went.
The lab ended a cut of leaf-1's link to spine-1 at about 42.6 s, but the spine was frozen from 42.2 to 51.7 s. A frozen switch is told when it wakes, and so can handle queued frames while its end is still cut. The judge takes the cut to have ended at 43.1 s.
Of the probes through that spine from 39 to 54 s, 234 of 2,420 were lost on that link and 0 of 2,802 on others. The judge is unchanged, so such an overlap can fail a run again.

**On starved Open vSwitch, probes vanish in the lab's links.** The two runs below were at `0a6891c3`, on **three cores**, with the `steady` that had dropped them. Afterwards every switch's counters were read. The ports' are exact only to about one frame, as agents go on asking.

| run | result | lost between a link's two ports | dropped by the versions or floor tables |
|---|---|---|---|
| As it is | **failed**: one commit wrongly refused, and in force took 22 s at the median. None of 178,707 probes dropped | 0 | 0 |
| leaf-1 stopped for 0.6 s, four times before the commits and four times under them | **failed**: seven wrongly refused, and 4 of 180,492 probes dropped. All four entered leaf-1 within 0.2 s, as it woke from a stop under commits | 4 | 0 |

The earlier drops had that look too, and one of them carried its tenant's last version, in force for 12 s, which nothing could collect. It is [the overrun of `dummy` ports](../decisions/paused-open-vswitch.md), which was seen before links were drained. Whether the drains' frames make it likelier is still not shown.

**The slow collection in `chaos` is mostly its faults' doing.** 103 of its 180 tenants use core-2 and spine-4. One or the other was slow, cut off or rebooting from 16 to 56 s, but for 2.2 s from 29.7 s. In both runs the uncollected rules rose alike until then, to 1,750 and 1,917.
Without drains they fell to 93 in that gap. With them they only fell to 1,667, and stayed until 57 s, which is the p99 of 41 s. In a core such a backlog goes 0.9 s after the slowness ends. In that run commits took up to 6.5 s just then, waiting for core-1, which 93 tenants use.
By our estimate nearly half of all versions waited for some switch, so the median lay on the edge between the two halves. No bug was found. Why that gap was too short is not shown, as the run's logs were not kept.

## While links were first proven

Five cores of a machine whose load average was about 85, just before [that fix](../bugs/proving-links.md) landed.

| run | result |
|---|---|
| The review's swapped agents, blank clone and dead link | passed, once each |
| Its wrong cables | The swap passed. **Failed** for the host on a link's port, which is still open |
| `IdentityIT` | **Failed** twice, since its spare was [not cabled](changed-tests.md). Passed once it was |
| Open vSwitch, 120,000 rules, 1,800 probes a second: a failover, a cut link, killed agents, a reboot and an upgrade of the agents | **Failed.** 24 leftovers were the new entries, which have been changed. Starts took 10 to 64 s, the refill ended 12 s after the restart, and 20 commits were refused. 3,790 probes were dropped and 280 out of order. Eight of the ten drops listed fell into that refill. Two came 2 to 3 s before the reboot, and are unexplained |
| The same with 40,000 rules, 300 probes a second and no reboot | passed |
| That lighter load with only a reboot and killed agents, just after it landed | passed |

## A second reading of the proof of links

Five cores of a machine whose load average was about 60. Each run was made once, on `6786bb1c` and then with [its mends](../bugs/link-reports-and-false-clones.md).

| run | `6786bb1c` | mended |
|---|---|---|
| The review's swapped agents, and its blank clone | passed | |
| Its wrong cables | The swap passed. **Failed** for the host on a link's port (K4) | |
| Blanked switches, a lost identity entry and a restore, on each kind of switch | passed, but for a false alarm of a clone after the lost entry | |
| One key sends 12 MiB of early link reports | **failed**: 181 of 189 commits of others. None failed when the reports were not early | passed |
| The same key sends 400,000 empty early reports | **failed**: 182 of 196 | passed |
| A built-in spine of `9aeba45` loses its identity entry | **failed**: no commit on it after 102 s | passed |
| A leaf's key calls that spine a clone | **failed** (K5). The control with a newer spine was void, since that found the thief out first | |

## While the bugs of silent switches were mended

Three cores of a machine whose load average was about 80.

| run | commit | result |
|---|---|---|
| The review's three cases of a failed commit (K14) | shortly before `f351dbde` | **failed** in two, as [it must](../bugs/in-the-way-of-other-commits.md): they were refused until the switches were evicted, and then came into force. The first case passed |
| The old echo (U4) | the same | passed, with its control |
| A tester's commit that Open vSwitch declines | with its [fix](../bugs/declined-commit-held-its-tenant.md) | passed, 3 of 3 |

A second reader's, at `743acc63`, on five cores at a load average of 70 to 130, and on Open vSwitch unless it says otherwise. In each script a switch with a dead agent holds a refused commit, and is probed.

| run | result |
|---|---|
| The check under load, `--seed 3101 --drills declined-commit` | passed, with 10,600 probes |
| The empty row, through a restart of the agent and of all controllers | passed |
| A commit that begins to send to the switch of a failed first commit | **failed**, 2 of 2: refused (K14). Its control, run once, committed |
| An eviction; then the neighbour's agent loses its disk, all controllers restart, and the switch returns under commits | passed once. In two runs before that, a commit was rightly refused, because the script had deleted every agent's disk |
| An eviction, old disks and a restore | passed |
| Two controllers of this build, with the third and the agents of `9aeba45`; then all upgraded, and level 5 | passed: at level 4 no empty row, no closed link, and six tenants refused as before. At level 5 all six went on |
| The planted bug `rule-02-harmless-without-a-row`, on a later build | caught at seed 263, and at 24 with the finale `FAILED_COMMITS` |
| Two scripts on the built-in switch | **not made**: it didn't decline the commit that was to fail, and the other script didn't find the build |
| The check under load, `--seed 1016 --drills old-disks` | `f351dbde` | **failed**: `reused-number` (K2). No `dropped` in 25,488 probes |
## While revocations and marks were mended

All had three cores of a machine whose load average was about 100.

| run | result |
|---|---|
| The review's script for K12, once | passed: the thief wrote nothing |
| `KnownAgentBugsIT`, `RestoreIT` and `MembersIT`, once each | passed |
| The check under load, seed 2701: `--upgrade-from` `9aeba45`, `--faults none --seconds 1 --quick-compiler --rate 20 --probe-rate 300` | **not finished**, and not judged. It was stopped after seven minutes, when all controllers and agents had been upgraded and two controllers had gone back |

## A second reading of the fixes of revocations and marks

Five cores of a machine whose load average was 60 to 130, often shared with a build or a second lab. All ran on `6c6d3ef2`, but for the one that says otherwise.

| run | result |
|---|---|
| The check under load, seed 2701: `--upgrade-from` `9aeba45`, `--faults none --seconds 1 --quick-compiler --rate 20 --probe-rate 1000` | **failed**: one `answered-late` (U8), 5.3 s for a `timeoutMs` of 500, at a controller that had just started. Nothing else, in the upgrade, the way back, the second upgrade and the raising of the level: 6,520 versions and 720,173 probes |
| Seed 2702: `--faults empty-disk,old-disk,kill-all --seconds 70 --quick-compiler --rate 20 --probe-rate 300` | **failed**: one `answered-late` (U8), 4.3 s, likewise. None of 645 knocks with a revoked certificate was answered. Only one disk was really emptied |
| Seed 2703: `--faults empty-disk --gap 1.5 --seconds 75`, and otherwise the same | passed, with 6 faults and 681 such knocks |
| Two rounds of cold starts under load, cut short and repeated, with one controller of `9aeba45` | All passed the gate, and none of 11,924 probes was lost. The script **failed**, since it takes any refusal for a fault: four commits were `TIMED_OUT` across the outages |
| The review's script for K11's token | **not made**: it waits for an answer other than 503. Changed to ask once, the token got 503 for both calls |
| A full and a hung audit file, a renewal, a reinstated and a replaced controller, all under load; then old disks and a restore | passed: 1,347 commits, with one gap of 2.2 s when a running controller was revoked, and none of 17,867 probes lost |
| Reinstating during a hold | **failed**: [it was revoked again](../bugs/reinstated-and-revoked-again.md). The run was stopped at its time limit, before its cases with a restore. With the fix, all three cases passed |

## A second reading of the audit trail and of eleven small fixes

Three cores of a machine whose load average was 60 to 130, often shared with a build or a second lab. On `8af03da3`, or with the [fix of closed ports](../bugs/closed-port-at-a-silent-switch.md) where it says so.

| run | result |
|---|---|
| The testers' scripts for controllers that moved, two handovers, `cancel`, `status` and the fabric's revision | All five passed, once each |
| Commits across a silent spine's closed port, twice | **failed** both times: `IN_FORCE`, and dropped. The second case was **not made**, since the eviction cut nothing off |
| The same with the fix, and a second case that is made | passed: both commits were refused |
| Calls beside a flood of denials, with hanging audit files and two kills of all controllers | **no verdict**: the check of the trail ran out of time. With all three files hanging, all 16 calls got a 503 |
| The same with one kill, with the fix | passed: 262 calls, and no entry missing. Deadlines were not judged, but one commit of 2 s took 5.3 s, connecting included, as the flood began |

## With receipts, sealed epochs and vouching

Four cores of a machine whose load average was about 100. Each ran once.

| run | result |
|---|---|
| The review's script for K12, changed so that the agent is down at the revocation and the thief commits while the true controllers sleep | passed: the thief wrote nothing |
| A token is revoked, and all controllers start from older disks | passed: it was revoked again with no command. The cluster was held too |
| An agent restarts with one live address of three, and its switch takes 12 commits in half a minute | passed. The first took 3.6 s with the agent's start, and the others 0.25 s at most |
| Two of three controllers are removed, one right after the other. A commit follows 18 s later, and one after an agent's restart | passed |
| The check under load, seed 5101: `--drills false-marks --faults none --seconds 5 --quick-compiler --rate 10 --probe-rate 200` | passed, with 3 false marks noticed and no hold |
| Seed 5102: `--upgrade-from` `9aeba45`, `--faults none --seconds 1`, and otherwise the same | **not finished**, and not judged. It was stopped after eight minutes, when all had been upgraded and had gone back, and the agents were being upgraded again |
| `IdentityIT`, `KnownAgentBugsIT`, `PartialCutIT` and `QuarantineIT` | passed |

## A second reading of receipts, sealed epochs and vouching

At `8d6bac6a` unless it says otherwise, on four cores of a machine whose load average was 130 to 240. Each ran once.

| run | result |
|---|---|
| Under load, an agent hears one controller while the others are killed and paused, and loses its disk | No probe of 32,645 was lost. The script **failed** for one `TIMED_OUT`, which blamed the majority that had been paused |
| Then two controllers are removed, and the agent restarts; then it loses its disk again, with three addresses | passed; **failed**: [it obeyed nobody](../bugs/second-controller-vouches.md#what-is-left) |
| Under load from `9aeba45`: new agents, new controllers, old agents, new ones, and the raise. Then revocations, and a restore from before the raise | passed, with no probe of 28,758 lost. A first try was **not finished**, since it shared the cores with the run above |
| Revocations with no agent and with one, then old disks, then empty ones | passed: all that had been acknowledged was revoked again, and the empty disks were held |
| A thief against an agent that was down; that lost its disk; that has one address | passed; passed; it took the switch, as documented |
| One agent's key opens 53,000 streams in 30 s, each with a challenge | passed: none of 152 commits failed, nor any without the challenges |
| 105 revocations with 303 agents, and a failover | All succeeded. The script then **failed** by a slip of its own |
| [A cable is moved while the neighbour's agent is down](../bugs/placed-by-an-old-answer.md), at a later commit without its fix; with it | **failed**; passed |
| A neighbour's stolen key calls a switch of `9aeba45` a clone, with that fix | passed |

## A second reading of countersigning in the warm-up, and of missing receipts

At `6fbd7a8c`, on four cores of a machine whose load average was 60 to 105. Each ran once.

| run | result |
|---|---|
| One controller warms up, a second is killed, and a leaf's agent restarts | passed, in both rounds |
| Under load from `9aeba45`, with warm-ups of 6 s: two controllers upgraded, one taken back, then all, the agents and the raise | passed: 3,007 commits, and no probe of 35,224 lost |
| A fourth controller with a warm-up is added under load | It joined, and no probe of 6,732 was lost. The script was then **not finished**: by a slip of its own it took the majority away |
| One of five warms up, and is asked to sign by and for revoked certificates, and without a majority | passed |
| A token that a restore has revoked, after a second restore | passed |
| Revocations with no agent, repeated after a restart; then two restores with 100 tokens | passed: 30 tokens beyond the 64 receipts worked again, as documented |
| The controller that confirms a restore is killed half way | **failed**: [5 of 60 tokens](../bugs/missing-receipts.md#the-tokens-that-a-restore-revokes) worked again after a second restore |

## While the last bugs of agents were mended

Three cores of a shared machine, on real processes and each on its fix's branch.

| run | result |
|---|---|
| The tester's script for [T3](../bugs/older-rules-over-saved-flows.md), with older and with newer saved flows | passed, once each |
| The tester's script for [T1](../bugs/older-agent-ousts.md), with an agent of `9aeba45` | passed, once |
| `IdentityIT` and `KnownAgentBugsIT`, once each | passed. `RollingUpgradeIT` followed them, and was **not finished** when the time limit of the whole run came. Run alone, it passed |

## While the last bugs of restores were mended

Three cores of a shared machine, at `a90bcb68`.

| run | result |
|---|---|
| The tester's script for [T2](../bugs/token-outlived-a-restore.md) | passed: the holder made its token three times of three, and none outlived the restore |
| `RestoreIT`, `QuarantineIT`, `MembersIT` | passed, once each |

## With trust by link

Four cores of a machine whose load average was about 100. The drills had `--quick-compiler --leaves 7 --drills old-disks`. *Staged* means `--rate 20`, and that the agents of two idle leaves and one spine returned 3 s before the rest.
The controls are `0f61569f` with that one fix taken out.

| run | result |
|---|---|
| Seed 5802, with [trust by link](../bugs/restore-closed-open-links.md#the-rest-trust-by-link) | **failed**: `reused-number` (K2). No probe of 18,916 was dropped, but a leaf was quarantined first, and not a spine |
| Seed 5808, staged, at `0f61569f` | **failed**: `reused-number` (K2). No probe of 20,895 was dropped. A try before it was **not made**, for a mistake in the script that staged it |
| Its control | **failed**: `reused-number`, and 372 `dropped` |
| On Open vSwitch, a link is moved while one end's agent is [paused](../bugs/question-before-the-survey.md) | passed: it closed no link on waking. The control closed it. Once each, with no tenant on that link |
| `RestoreIT`, `QuarantineIT`, `KnownCablingBugsIT`; the simulation's seeds 601 to 900, 150 that end with old disks and 60 with a backup | passed, once each |

## A second reading of trust by link and of long paths

Three cores of a machine whose load average was 60 to 80, at `585b1711` for the first run, and `57311141` where no other is named. Once each.

| run | result |
|---|---|
| Old disks, and two leaves close their links to a quarantined spine before the hold. The restore waits for a paused agent, a leaf's agent loses its disk, and all controllers restart | passed on the built-in switch: packets met both histories until the quarantine (K2), and none after it. No probe was lost on the open links |
| The same on Open vSwitch, then confirmed again without the paused agent | passed likewise. Only the switch that was left out lost probes on links that had been open |
| One leaf closes its link, and all controllers restart in the hold, before the restore is confirmed, at `149f5fb4` | passed on the built-in switch: that link stayed closed to the lost history, and the open ones lost no probe |
| Short pauses follow a packet along a row of ten switches, and then a long one | passed, 12 of 12. So did its control with four askings, so it [shows no gain](../bugs/long-paths.md) |

## A second reading of the last fixes of restores

Real processes and the built-in switch on four cores of a shared machine, at `4c00e95a` with the change of `e447ed93`.

| run | result |
|---|---|
| The script that showed a restore reopening a link | passed |
| The same with four tenants on that link, confirm windows, the port given away again, and restarts | passed |
| A backup by `9aeba45`, restored after the raise of the level, with other members and a dead agent | passed |
| The same backup restored by `9aeba45` itself | **not judged** at first: the script gave it an option that it lacks. Then passed, with that release's agents too. Three of four switches counted as not heard from, and were reconciled after `--without-unreachable` |
| Restarts and cold starts beside dead listeners, a restore beside a running one, and a newcomer with a backup | passed |
| Four starts of a controller without the first admin's file, and 30 commits while one audit file hangs | passed |
| Reinstatements across a restore and a restart, and three tokens made during a confirmation | passed |
| Commits' deadlines while all audit files hang | **failed**: [answered after 5.3 s for 1 s](../bugs/audit-outlasted-the-deadline.md). After the change it took 2.7 s, and so **failed** still: the script allows 2 s |

## A second reading of the latch, and of the last fixes of large writes

Three cores of a machine whose load average was about 60. All ran once, on three real Open vSwitches with dummy ports, on `6a6a6a66` with the fixes of `25a87c64` and `7a3f2f34`, or with the fix of the last row too.

| run | result |
|---|---|
| From `9aeba45` to this build and back, the level raised, agents upgraded, and nine changes and looks at a bridge with its agent up and down | passed: two streams of 200 packets a second lost none, and nothing was repaired. An agent of `9aeba45` was turned away at level 5, and changed nothing |
| Five restarts with `ovs-save` | passed |
| 5,000 false answers a second on a link; as many questions | no link was closed, and commits took 1.4 s. The questions' answers share the link, which **lost** 15 of 2,138 packets, probably in its dummy port's queue. The other path lost none |
| A link that a tenant uses is moved while an agent is down | **not made**: the edit is refused |
| The same with a link that nobody uses, with the agent killed; paused | passed; the woken agent **closed** the link, as [is known](../bugs/question-before-the-survey.md) of one that has missed the edit. The other path lost no packet |
| Commits of 5,700 attachments, with agents upgraded and killed | passed. A stranger's deletion of the delivery table then also cost that tenant 35 packets that it had spared, as [described](../bugs/large-bundles.md#whole-slices-and-attachments) |
| [The connection broken during a large commit](../bugs/mend-after-a-reconnection.md) | **failed**, three times of three; passed with the fix |

## A second reading of the rarer large writes, and of keep-alives

Six cores at a load average of 45 to 95, on `585b1711`, once each. A relay aimed faults at the bundles of commits that replace 2,100 rules and 1,400 attachments on each of two Open vSwitches. Each probe showed its version at both edges.

| seed | run | result |
|---|---|---|
| 6341 | Level 5 | **no result**: the script never raised a limit that it had lowered |
| 6342 | Level 5, 27 faults of 8 kinds | no mix or step back in 77,280 probes. 628 were **lost**, all while the last switch was paused for 4 s, probably in its dummy link. Some bundles had up to 21,713 changes, probably second tries under lowered limits |
| 6343 | Level 4, controllers and some agents of `9aeba45`, 23 faults | no mix in 82,554. 614 lost in such a pause. **Five met an older version**, in three flips |
| 6344 | Level 5, tables with little room, 25 faults, no lowered limits | passed: 70,522 probes, no bundle over 2,000 changes |
| 6345, 6346 | No faults: `9aeba45`; level 4 without a flow cache | passed |
| 6348 | No faults, 2,000 flows and small commits | **failed** on `9aeba45` too, and passed without a flow cache: [a known issue](../decisions/flow-cache-lag.md#a-flip-reaches-flows-a-moment-apart) |
| 6349 | 3,600 attachments, 6 faults | passed: 24,663 probes. An alarm that a killed agent's switch had not confirmed a repair was still listed 3 s after the last commit was in force, which was not traced |
| | Built-in switches over TCP, and an agent, paused | nothing lost. The script then ended on a mistake of its own, before it checked versions |
| | 60,000 rules over TCP, twice | the fillings took 61 and 66 s, and kept their connections. The script gave up the first replacement after 60 s. The second was in force but not collected after 120 s, with its connection kept, and **2,359 of 5,834 probes had not arrived** a second later. That was not traced: 50,000 rules shared one match, and the switch was probably still committing. The build was also replaced under that run |

## While large writes were mended

Three cores of a machine whose load average was about 70, on real processes.

| run | commit | result |
|---|---|---|
| [The slow control path](../bugs/slow-control-path.md), direct and through a relay | the fix's branch | both passed at the first try |
| [Commits of 80,000 rules beside traffic](../bugs/large-bundles.md), on Open vSwitch | `9aeba45` | **failed**, as it should: 39,448 packets lost |
| The same | the fix's branch | passed, with none lost |
| The same, with the agent killed in each commit | `51998807` | **not made** twice, since the script's own thread took the new agent with it. The second try lost 16 packets first |
| The same, after each of two more fixes | the fixes' branch | **failed** both times: 8,314 and then 2,725 packets lost, all in the replacements |
| A second reader's large commits on Open vSwitch under faults and traffic, on five cores: seed 1, and seed 2 mixed with `9aeba45` | `9ff06b6f` | passed, with 15 and 12 faults and 29,356 and 30,030 packets. A first try was **not made**, by a slip in its script |
| The same with nearly full tables, seed 3 | the next fix's branch | passed, with 7 faults and 26,261 packets |
| [A cancelled version in an overfull table](../bugs/overfull-table.md) | `9ff06b6f`; `9aeba45`; the fix's branch | **failed**; passed; passed |
| Three refills over a slow, relayed path, beside commits | the same branch | passed. An earlier one on `9ff06b6f` was **not judged**: its script waited for a count of rules that those commits had raised |
| The same with one replacement, and the bundles logged; then with a higher priority for the switch, and more counting | `59d55011` with the later fix of [saved flows](../bugs/saved-flows.md) | **failed** both times: 1,953 and 7,175 packets lost, mostly while the script counted the rules. In the second the replacement timed out |
| The same, counting with `dump-tables`, which walks no table | the same | passed, with none lost |
| [Saved flows](../bugs/saved-flows.md) after an aborted upgrade, and after a lost disk, three restarts each | the fix's branch | both passed at the first try |
| [Saved flows](../bugs/saved-flows.md#the-latch), with the agent killed before each of three restarts | `9aeba45`; the latch's branch | **failed**: 1,380, 1,559 and 1,464 denied packets arrived; passed, and it forwarded again 4 to 6 s after the agent was started, at a load average of 65 |
| The same under a running agent, and the tester's script for [a miss that goes on](../bugs/miss-went-on.md) | the same branch | both passed |
| The check under load, seed 4901: Light, `--dataplane ovs --upgrade-from` `9aeba45`, `--faults none --seconds 1`, on four cores at a load average of about 110 | `1a69c147` | **failed**: two `answered-late` and one `wrong-reason` while controllers were upgraded, which were not traced, and `protocol-zero`, whose bursts all began under agents of `9aeba45`. None of 781,587 probes was found dropped or mixed otherwise |
| [A whole slice mended, and many attachments written](../bugs/large-bundles.md#whole-slices-and-attachments), under Linux hosts' traffic | before each fix; after it | **failed**; passed. A first try was **not made**, since its script waited for more repairs than were needed |
| The check under load, seed 4902: Light, `--dataplane ovs --seconds 70 --gap 1.5`, on four cores at a load average of about 115 | `4c6cd579` | **failed**: one `rebuilt-late`, of a rebooted switch whose new agent took 7.4 s to serve (U7). Nothing else, with 23 faults and 256,397 probes |
| [Fifteen reboots of a switch and its agent](../bugs/slow-reboots.md) | `51998807`, and two variants | 2.7 to 3.7 s each. An earlier try was **not made**, by a slip in its script |

## `./check` and the simulation while the bugs of `9aeba45` were mended

All on a busy machine of 32 cores.

| run | commit | result |
|---|---|---|
| The simulation's seeds | a branch before `0eff9149` | **failed** at seed 2713, which the fix of U2 had broken. `0eff9149` mends it |
| The same | a branch before `792983eb` | **failed** at seed 837: [stale heartbeats](../bugs/compared-with-stale-heartbeats.md) |
| `./check` | `0eff9149` | **failed**: [a planted bug was not caught](../bugs/half-planted-bug.md). Its end was not seen |
| `./check` | `2494707e` | **failed**: a test didn't compile strictly, and [the client's calls stayed with a stuck controller](../bugs/calls-stayed-with-a-stuck-controller.md) |
| All of `./check`'s tests, at a load average of 60 to 110 | `9827dad5` | **failed**: two planted bugs quoted lines that had moved. `ChaosIT` dropped 432 probes and had 6 out of order. The ten drops that it printed were on two rebooted switches, which were refilled after 7.7 and 28 s (U7); the six were not traced |
| The same, at a load average of 90 to 130 | `a4da998a` | **failed**: `ChaosIT` dropped 201 probes. The ten that it printed were on a rebooted switch that was refilled after 8.4 s (U7). Seed 1220 found [a hello that outlived a forced start](../bugs/hello-outlived-a-forced-start.md). `clock-trims-request-ids` was not caught, since the trimming had moved out of the line that it patched; it now patches both |

## The last builds

| run | commit | result |
|---|---|---|
| `./hitless demo` in a fresh clone, with an empty Maven repository | `9c39044a` | passed |
| The integration tests, on eight shared cores at a load average of 106 | about `6fbd7a8c` | **failed**: `ChaosIT` dropped probes at three rebooted switches, later than its excuse allows. It looks like U7, but its logs were lost before they were read. Eleven others passed, and the rest were not seen |
| `./check`, on twelve cores of a machine whose load average was 75 to 130 | `a51df92e` | passed in 60 minutes, `ChaosIT` too. The strict chaos **failed** with 7 wrongly refused of 3,224, which it excuses while U7 is open |

### 100,000 fresh seeds

Seeds 9,000,001 to 9,100,000 of the simulation ran at `68c93cf1`. **Nine failed.** They were not all run again on the last build.

| seed | what broke | outcome |
|---|---|---|
| 9021186, 9040953 | A starved leader handed over for no cause | [Fixed](../bugs/compared-with-stale-heartbeats.md#heartbeats-that-had-waited), and they pass |
| 9032133 | A commit that had waited for room timed out, and named sound switches | [The reason is fixed](../bugs/room-at-the-last-moment.md), and it passes |
| 9048178, 9092974 | A start gate stayed shut | [Fixed](../bugs/listener-erased.md), and they pass |
| 9058344 | A burst timed out with no fault | Open: [U10](../bugs/burst-timed-out.md) |
| 9088496 | A version went while a stalled switch held its packets | Fixed, and it passes: see the end of this page |
| 9081878 | A new agent put a stranger's entry back | Open: U11 |
| 9098141 | A switch with a stray epoch was not in quarantine | The trial is wrong, and is unchanged. It gave the switch the very epoch from which an operator had released it before, and that release still held |

## After wrong switches were recorded

Once each, at `00d2c1e4`, on three cores of a busy machine. The eviction of a wrong switch, and the short pause before a long one, were not run on real processes.

| run | result |
|---|---|
| A commit with 15 s on a slow control path, among 40 a second with 500 ms | 4 of 4 committed, in 4.7 to 7.2 s. At `659d77ce`, 5 of 6 had been refused. The hasty ones still all timed out meanwhile |
| A commit that begins to send to the switch of a failed first commit, on Open vSwitch (K14) | **failed**: refused, now with the way out. After the eviction it was `IN_FORCE`, and none of 1,209 probes met the refused rule |
| The check under load, seed 4201, `--drills drift` | **failed**: one `in-force-on-drift`, the write with no agent, [as it must](../bugs/switches-in-doubt.md#what-cant-be-fixed) (K9). Nothing else was found |

## While `IN_FORCE` was mended

The review's scripts and two tests, once each, on three cores at a load average of 40 to 115. K13's ran on its fix alone, and the others with K9's.

| run | result |
|---|---|
| The owner and an edge's agent die after the answer (K13) | The answer stood, and the tenant could be read |
| An evicted edge is removed while the spine's agent is down (K9) | The removal was refused, since the old version is kept for a minute. With a wait of 64 s it was taken, and the revocation stayed `COMMITTED` while the host got in |
| A stranger deletes a deny (K9) | **failed**, [as it must](../bugs/switches-in-doubt.md#what-cant-be-fixed): a denied packet followed 8 of 40 answers under a live agent, and 5 of 5 with the agent down |
| `SwitchTroubleIT`, `ZombieIT` | The first passed. The second was **not finished**: the run was stopped for lack of time |

A second reader's runs of the check under load, with `--quick-compiler` and lowered rates, on four cores at a load average of about 100. The first three are of `59d55011`.

| seed | run | result |
|---|---|---|
| 2801 | `--drills in-force,drift,removal` | **failed**: one `in-force-on-drift`, the write with no agent (K9). The other steps passed |
| 2802 | `removal`, with an edit that also enters a new leaf on the same ports | **failed**: `in-force-after-removal`, [since fixed](../bugs/replaced-edge.md) |
| 2803 | `--leaves 18 --seconds 90`: 54 faults, 223 versions, 63,438 probes | **failed**: two `answered-late` (U8), by about 5 s, from a controller that was just starting. Nothing else |
| 2804 | As 2802, with the fix | passed: `COMMITTED` with the spine pending, and `COLLECTED` once it was back |
| 2805 | `59d55011`, `--upgrade-from` `9aeba45`, no faults | **not finished**, and not judged: it was stopped after 400 s for lack of time, in the second upgrade and before the level rose |

## A second reading of the operator's tools, and of the fixes of repairs

Real processes on five cores, at `659d77ce` but for seed 4206. "Procedures" are upgrades and ways back, holds, backups, restores, cold and forced starts, replaced disks and members,
drains, evictions and renewed certificates, one after another, under about 6 commits and 190 probes a second. A probe is lost if it meets two versions.

| run | result |
|---|---|
| The check under load, seed 4201: `--upgrade-from` `9aeba45`, `--faults none --seconds 1 --quick-compiler --rate 20 --probe-rate 1000` | **failed**: one `wrong-reason` (U5), while the first controller was away and only `9aeba45` served. Nothing else, in 7,079 versions and 690,188 probes |
| Random procedures from `9aeba45` to level 5, seeds 4202 and 4204; at level 5 on Open vSwitch, seed 4205 | passed: 57 procedures, 6,755 commits and 220,653 probes. One commit timed out |
| Restores of a backup of level 4 after the raise: seed 4203 on Open vSwitch, and seed 4206 at `c3002884` | passed: 20 procedures and 83,205 probes. The later build refused the restore until the level was raised again |
| A restore after a link in use was drained and removed, and its port given to a host | **failed**, 2 of 2: step 5 couldn't remove the link, and a tenant's packets then came out at that host. Its control passed |
| [Seven interrupted refills](../bugs/repairs-forgotten.md) (S1) | passed |
| [Stale slices](../bugs/slices-waited-for-room.md) (K25) | passed in six cases, and **failed** in both with long commits open |
| [The set-up of a bridge](../bugs/set-up-wiped-a-bridge.md) (K16) | **failed** every time with 1,000 groups, or a table named in an action. Both passed with the mended commands |

## A second reading of the fixes of wrong switches, rollbacks and busy edges

Real processes on five cores of a machine whose load was about 80, at `31fd5372` but for the last two rows, which had the mends of this reading.

| run | result |
|---|---|
| [A patient commit among hasty ones](../bugs/commits-that-undid-others.md) | passed, 4 of 4 |
| [A busy edge](../bugs/edge-always-a-flip-behind.md) that was evicted; one that was distrusted, with its tenants in one shard | passed, 3 of 3 and 2 of 2 |
| [A wrong and silent spine](../bugs/wrong-switch-forgotten.md), a restart of all controllers, an eviction and its return; a drift under commits, then silence and a failover | passed |
| The same at level 4, with one controller and most agents of `9aeba45` | as documented: the old controller's tenants were `IN_FORCE`, and all were after the restart. Two earlier tries failed in the script |
| [A rollback on a full switch](../bugs/declined-rollback-given-up.md), twice | **void**: the switch took the rollback |
| The simulation, seeds 4450 to 4749 | passed |
| The check under load, seed 4451: 68 reboots, drifts, evictions, failovers and kills of agents in 110 s, `--quick-compiler --rate 20 --probe-rate 1000` | **failed**: `dropped-after-reboot`, `rebuilt-late`, three `wrong-refusal`s and `alarm`. Agents took 5 s and more to start, which is the likely cause of the first three, and not a proven one. The alarms were about leaves that were wrong and whose agents were down, and the judge doesn't expect that new alarm. No mixed version and no lost commit |

## Testers' own runs

On real processes, five cores each, at `2494707e`. Each bug that they found has a file in the journal which says so.

| part | result |
|---|---|
| The operator's tools | **Seven bugs**, two of which lost commits. Under 20 commits a second, with no check for mixed versions, an upgrade from `9aeba45`, the way back and the raising of the level lost none of 49,393 probes, and replacing every controller none of 13,860. That upgrade had 36 refusals, of which two were read: they came from the script's own revoked token |
| Clients and agents | **Three bugs.** 134 commands agreed with the history through 23 faults of controllers, and large tables on Open vSwitch were right through 42 faults |
| The core | **Three bugs.** Its runs are [above](#the-check-under-load) |

### Pauses over 10 s, hidden flows, and a switch on TCP

On real processes and three cores of a busy machine, at `58725898`.

| seed | run | result |
|---|---|---|
| 6101 | Commits, dry runs, pages and four watchers for 150 s on Open vSwitch, judged against the final history | Passed: 1,013 commits, but through only three faults, all SIGTERM |
| 6102 | The check under load on Open vSwitch, with `--quick-compiler --rate 20 --probe-rate 1000`, at a load average of over 100 | **Failed**: `never-ready`, `members` and `rebuilt-late`. A start took about 25 s and leaders kept changing, which looks like starvation but was not traced. No other finding, in only 155 versions and 75,297 probes that arrived |
| | An agent is paused for 12 s just after the flip of 2,500 attachments, so Open vSwitch drops its open bundle | **Failed**, 2 of 2: one edge's packets met versions 1, 2, 1 and 2. A pause of 7 s passed, and so did 12 s at `4236a740` |
| | A built-in switch on TCP hangs for 10 s, and then loses power | **Failed**, 2 of 2: still blank 90 s after it was back. It passed without the hang, and with it at `4236a740`. Two earlier tries stopped in the script's set-up |
| | 36 odd request ids are looked up and cancelled over HTTP | **Failed** for a bare semicolon, 2 of 2: cancelling `job;2` cancelled `job`. `%3B` passed, and `4236a740` refuses the bare one |
| | Open vSwitch has an OVSDB manager, or a controller, and a host sends from that address and port | **Failed**, 3 of 3: hidden in-band flows took its packets to another tenant's attachments. It passed with neither, and with `disable-in-band`. Both cases passed once the agent set that (`5045f4ae`) |

### Upgrades with large slices, mixed restores and a surviving listener

On real processes and four cores, at `58725898` unless named, at a load average of 80 to 140. The seeded runs checked for lost, mixed and stale probes, and for versions that go back.

| seed | run | result |
|---|---|---|
| 6201 | Eleven procedures from `9aeba45` to level 5, on Open vSwitch | Passed: 1,160 commits and 47,097 probes. Its forced start took 158 s beside another lab, and was not traced |
| 6202 | The same switch, with commits that replace 2,300 rules and 1,199 attachments: agents upgraded and taken back, the level raised, and backups of both levels restored | Passed: 294 commits and 28,440 probes |
| 6203 | A dispute, replaced hardware, a restore across that, edits in a hold, releases, a forced start and a new cluster | Passed: 1,084 commits and 50,321 probes |
| 6204 | Restores and an eviction at level 4, with controllers and agents of `9aeba45` among them | **Failed**: four versions were used again after `switch release --overwrite`, as the runbook says of that level. None of 47,600 probes was lost or wrong |
| 6205 | Old disks, releases, restores and a drain, at `4236a740` | Passed: 518 commits and 35,640 probes |
| | Two members removed at once; a removed member's disk beside empty ones; all certificates renewed twice and the former revoked; a restore after 260 revocations | Passed, once each |
| | A restore onto one controller, which grows to three and starts cold | **Failed** by its script, for one true `TIMED_OUT` in the cold start. None of 21,414 probes was lost |
| | A token that `restore --confirm` has revoked, after a later restore with `--keep-all-tokens` | **Failed**, 2 of 2: it worked again. It passed when `token revoke` had revoked it |
| | A listener's disk beside three empty voters | **Failed**, 2 of 2: they founded a new cluster, and erased its log. It passed with a voter's disk. One empty voter beside a running listener never started |
| | The same at `8d837918` | They waited, and erased nothing. **Failed** then, 2 of 2: the listener had no snapshot to restore, and they founded a cluster once it was stopped. With a copy of its folder on one voter, tried once, no commit was lost |

### Five voters, certificates, replaced switches and waiting commits

On real processes and five cores, at `c1f0d6c4`, with the built-in switch and a load average of 40 to 80. The seeded runs checked for lost, mixed and stale probes, versions that go back, and windows that are not rolled back.

| seed | run | result |
|---|---|---|
| 4550 | Five voters and two listeners, upgraded from `9aeba45` | Stopped twice, and not judged: its steps lacked the raising of the level, and then a restart took 50 s under its load |
| 4552 | The same under a third of the load. Before and after the raising of the level, the leader and another voter were killed, and the leader lost its disk | Passed: 994 commits and 27,697 probes. The raising was refused while one listener was older, whether it ran or not |
| 4551 | `switch replace` twice; `switch release` of an `EPOCH_AHEAD` three times, each followed by a kill; a new authority; expiry of the certificates | 1,769 commits, and none of 57,743 probes lost or wrong. 1,871 more were lost between the moving of the cables and `replace`. Five commits were refused for the switch that was to be released, and one timed out. The old authority's certificates opened no port. Commits went on within 5 s of the renewal, 80 s after the expiry |
| 4551 | Its last step: only the leader's certificate expires | **Failed**, in the script: the certificate ended a second after its holder's restart, and the script waited for that controller. The other two stayed ready |
| | `confirm --timeout 60s`, behind a `replace` that waits for a silent switch | **Failed**, 2 of 2: the rollback passed the confirmation, which got `CONFLICT`. It passed with the default time-out, and without `replace` |
| | 1,750 rules for a table of 2,000, in which another tenant alters 100 rules five times a second | **Failed**, 2 of 2: `TABLE_FULL` at its deadline of 25 s. It passed, 2 of 2, beside one commit in 1.5 s |

## A second reading of the fixes of wrong starts, restores and cancelling

Real processes on five cores, at a load average of 70 to 100. "Mended" is `9ff06b6f` and a little later, with the two mends that these runs led to.

| run | commit | result |
|---|---|---|
| [A wrong start's disk beside two newer ones](../bugs/wrong-start-erased-newer-disks.md) | `9ff06b6f` | passed |
| The same, with its controller left running | `9ff06b6f` | **failed**: five commits were erased |
| The same | mended | **failed**: they waited as they should, but were not ready 25 s after the next start |
| The same, with 120 s for that start | mended | passed, after 40 s |
| [A hold and a restore on old disks](../bugs/hold-and-restore-kept-tokens.md) | `9ff06b6f` | passed |
| The same, while a revived token makes others | `9ff06b6f` | **failed**: 2 of 6 outlived the restore |
| The same, beginning before the hold | mended | passed: none of 31 |
| Three pairs of crashes of all controllers under load, then two restores | `9ff06b6f` | passed |
| Two such pairs at level 4, beside a controller of `9aeba45` | `9ff06b6f` | **failed** by its script: all passed the gate and nothing was lost, but one commit was refused as `TIMED_OUT` at a start |
| [Cancelling during 24 handovers](../bugs/cancel-missed-commits.md) | `9ff06b6f` | passed |
| [The time of a rollback](../bugs/rollback-time-named-late.md) | `9ff06b6f` | passed |
| [A dead newcomer](../bugs/dead-newcomer.md), then [founders' disks from before five voters](../bugs/old-disks-of-five.md) | `9ff06b6f` | passed, but the first `add` gave no answer in 120 s |

## A second reading of the fixes of confirm windows, tokens' bounds and a restore's plan

Real processes on five cores, at a load average of 70 to 120. "Mended" has [the mend](../bugs/rollback-and-a-busy-agent.md) that these runs led to.

| run | commit | result |
|---|---|---|
| The rollback of 400,000 rules on Open vSwitch, twice | `743acc63` | **failed**: not rolled back after 104 s. The second run was stopped once it had shown why |
| The same | mended | passed, at the first attempt. The simulation passed seeds 1 to 300 |
| The rollback of 984,000 rules with 2,000 actions, on the built-in switch | `743acc63` | passed |
| A drained or removed path | `743acc63` | passed |
| Windows and a token's sums through an upgrade from `9aeba45`, a raise and restarts, twice | `743acc63` | **failed** by its script, which first crashed and then misread the policies. The replicas' sums agreed in both |
| The same, with the script put right | mended | passed: the sums matched the policies, and eight windows were rolled back within 1.5 s of their ends |
| [A lost removal](../bugs/plan-hid-a-lost-removal.md), twice, and its control | `743acc63` | **not finished**: the script expected the removed switch to be reachable. The second got as far as the plan, which warned. The control passed |
| [A restore with `--join`](../bugs/restore-of-joiners.md) | `743acc63` | refused, as it should be |

## A second reading of the fixes of clients, access and agents

Real processes on four cores of a shared machine, at `659d77ce` unless another commit is named.

| run | result |
|---|---|
| Odd request ids (seed 4101) and versions, and `get --source` piped into `apply` | **failed**, and again when repeated: [five ids](../bugs/odd-version-and-id.md) couldn't be looked up, a comment that ends in a lone carriage return took a deny with it, and a file in braces was refused |
| 92,000 cancellations of nothing | **failed**: [they erased the audit trail](../bugs/idle-cancellations.md). It passed at `299dc401` |
| Open vSwitch's tables set to go on after a miss, over OpenFlow 1.1 | **failed**: a host with no attachment reached a tenant. The control passed |
| 18 other disturbances of a bridge, such as strange flows, a paused database and a change of protocols | passed |
| Random network files against real frames on Open vSwitch, seed 4102 | passed: 9 files, 8,100 frames |
| The same with TCP's flags at `299dc401`, seed 4104, and 4105 on the built-in switch | passed: 13 files, 26,000 frames |
| The Java client's commits, cancellations and watches, and a switch's epoch, under faults for 120 s, seed 4103 | passed: 744 commits. Two runs before it were **not judged**: the script failed to start the client, and then crashed in its judge |
| Renewed certificates, as the old ones end | passed |
| A spoiled fence file, moving names and hanging lookups | **failed** by its script, whose new agent couldn't start on the old one's control socket. The other steps passed, and so did that one when put right |
| A restore of a restored cluster | passed |
| The first admin token replaced without a majority | passed |
| 3.7 GiB of hostile reports from one agent | passed, but 2 of 181 commits timed out |

## A second reading of the last fixes of agents and deadlines

Real processes on three cores of a shared machine, at `31fd5372`. The last three rows also had [the mend](../bugs/level-from-a-ping.md) of the failed one.

| run | result |
|---|---|
| From `9aeba45` on Open vSwitch under traffic: agents upgraded and taken back under old and under new controllers, the level raised, older agents started again, 3,000 rules deleted | passed: 3,065 commits, none refused, and none of 52,258 probes lost. Commits once waited 1.7 s, as a controller was replaced |
| [Short time-outs](../bugs/token-check-outlasts-the-call.md) with a dead agent, new tokens, no majority and random pauses, seed 4501 | passed: no answer of 1,827 was wrong. One came 3.5 s late, among pauses of up to 2.5 s that also hit the controller that was asked |
| `apply` at level 5 while one controller starts, and the others are paused for 150 ms at a time | passed: 8 applies |
| The same with a path that stalls for 1.2 s at a time, seed 4502 | **failed**: 4 of 6 applies let replies open connections. With no controller starting, none of 6 |
| That again | passed: 6 applies |
| T3's script, also with a lost disk; a large write to an agent that is often paused; a reboot | passed, but the reboot took 7.9 s (U7) |
| Sources with odd line breaks read back; cancellations of nothing | passed |

## While the lists of members were mended

Four cores of a machine whose load average was 60 to 220. The cases are the reviews' own, on real processes.

| run | commit | result |
|---|---|---|
| `RollingUpgradeIT`, beside other tests on the same cores | the fixes' branch, before `eb2df52b` | **failed** as NOT OBSERVED: the lab twice heard nothing from some switches, once for 6.9 s. All 1,000 commits went through |
| [The late chunk](../bugs/late-chunk.md), twice | the fixes' branch, before `eb2df52b` | **not made**: it gave up waiting for the snapshot to be under way. The cause was not found |
| The late chunk, once with a set-up that accepts either sender, and once as it is | the same | passed |
| The late chunk; [the refilled founder](../bugs/founder-elects-itself.md), with and without a paused third controller | `0eff9149` | all three passed at the first try |

## While confirm windows and tokens' bounds were mended

Three cores, at `47f1bccd`, once each. The cases are those of the review and the testers, on real processes.

| run | result |
|---|---|
| [A hostile tenant](../bugs/token-bounds.md) | passed: no name, no attachment, no full table, and 100 tenants |
| [A neighbour takes a rollback's room](../bugs/way-back-taken.md), changed to let the neighbour be refused | passed |
| [A drained or removed path, and a stalled ledger](../bugs/windows-that-failed.md) | both passed |
| The rollback of 400,000 rules on Open vSwitch | **not finished**: it was stopped after 270 s, in its last probe, and what it had printed was lost. So that fix has been seen to work only in a test of the core |

## The queue on 14 cores

One run each, with seed 1, `--probe-rate 2000` and 14 cores of a shared machine. [The journal](../decisions/overload-measured.md) has their times.

| run | commit | commits | result |
|---|---|---|---|
| `peak --scale 0.1 --rate 150 --seconds 120` | `7ac2dd31`, before a rebase | 18,000 | passed; slowest 2.3 s. Both upgrades outlasted the commits |
| `gray --scale 0.1 --seconds 200` | `09797ffa`, before a rebase | 20,024 | passed; slowest bystander 2.0 s |
| Five switches, 500 commits/s, the leader paused seven times | `09797ffa` | 40,000 | passed; slowest 729 ms |

## While the client's hedging was changed

**Three cores** of a heavily shared machine, which decided the times. These are all the runs. The first three had five switches and one-rule commits.

| run | commit | commits | result |
|---|---|---|---|
| The leader paused for 2 s, at 100 commits/s | `a05054ae`, before a rebase | 800 | passed; slowest 3.1 s |
| The leader paused, isolated and killed, at 100 commits/s | `d55d4eae` | 6,000 | passed; slowest 1.5 s, and 1.1 s with no fault |
| All controllers upgraded, at 20 commits/s | just after `d55d4eae` | 1,500 | passed; slowest 750 ms, and 600 ms with no fault |
| `release --scale 0.05 --rate 60 --seed 70205`, with all 120 agents upgraded at once; far more than the cores carry | `475c0941` | 3,600 | **failed**: 91 wrongly refused, and a median of 15 s. On four cores `33efef35` refused 524. Not yet run again |

## With the strict lab

Since `5be7a65` [no fault waits, and excuses end when the contract says](../decisions/strict-fault-tests.md). These are all the runs made
while that and `powerLoss` were built. Each had seed 1 and **four cores** of a shared machine, on which a controller takes 10 to 30 s to restart.
The runs further down are older, and had the softer lab.

| run | commit | commits | result |
|---|---|---|---|
| `ChaosIT`'s workload with the usual 10 s, beside a build | `5be7a65` | 3,224 | **failed**: 68 wrongly refused, 496 probes dropped |
| `ChaosIT`'s workload as it is, beside a build | `5be7a65` | 3,224 | **failed**: 107 probes dropped |
| The same, with the cores to itself | `4e8f3f1` | 3,224 | **failed**: 21 probes dropped |
| `scripts/strict-chaos`; 719 commits may be refused | `4e8f3f1` | 3,224 | **failed**: 21 wrongly refused, 34 probes dropped |
| `scripts/strict-chaos DIR --switches-per-process 24` | `4e8f3f1` | 3,224 | **failed**: 39 wrongly refused |
| Ten Open vSwitches, each paused for 2.5 s | `5be7a65` | 225 | **failed**: 39 probes dropped |
| The same, with no commit until afterwards | `5be7a65` | 1 | **failed**: 17 probes dropped |
| A rebooted switch's agent is stalled for 25 s, undeclared | `5be7a65` | 225 | failed, as it must: 10,364 probes dropped |
| `PowerLossTest`, `FencePowerLossTest` | `f730233` | | **failed**, all six: [data was lost](../decisions/power-loss.md#what-it-found). They pass since `d1ec2f0` |
| `PowerLossIT` | `34b8efd`, before a rebase | 1,200 | **failed**: 10 leftover rules. The lab took the ledger's mark for a tenant's flow |
| `PowerLossIT` | `4e8f3f1`, which mends that | 1,200 | passed |
| `steady`, scale 0.005, 150 commits/s with 60 s each; five losses of power, two of them of all, and an empty disk | `4e8f3f1` | 15,000 | passed; the slowest commit took 105 s |

No run of `chaos` mixed versions, lost a commit or took a stale write. What we read of their failures was slowness:

- The dropped probes that we looked at met a rebooted switch that was still being refilled after its 5 s. In the third run its agent alone took
  4.2 s to start. `ChaosIT` can therefore fail on a small or busy machine.
- With 24 switches to a process, the upgrade's first step took 28 s, so the leader was killed while the second controller was restarting. There
  was no majority for 11.6 s, and 38 of the 39 refused commits were due as that began. Many were told `SWITCH_UNREACHABLE`, which misled. They are now told `TIMED_OUT`, and why.

The losses on Open vSwitch are not slowness, and [were the lab's wiring](../decisions/paused-open-vswitch.md#the-second-reading). The same workload
**failed** twice more while that was found out, with 42 and 74 probes dropped, and passed once the lab had flow control. So did one run at `513893e` in which pauses of up to 8 s
overlapped a cut link, a reboot and a loss of power.

`./check` at `0be3be3`, on 32 cores with other labs beside it, **failed** twice. `MembersIT` had found [a real fault](../decisions/promoting-a-member.md), and
`ZombieIT` [was out of date](changed-tests.md). `ChaosIT` passed in that run. All of `./check` passed at `28eed45`.

`scripts/strict-chaos` passed once, at `28eed45`, with **32 cores to itself**: 3,224 commits, none wrongly refused, and 380,179 probes. Its p99 was 9.9 s and its
slowest commit took 12.7 s, so it has little to spare. That doesn't mend the failures above: it has not been run again on four cores.

## Partial cuts

| run | commit | commits | result |
|---|---|---|---|
| 240 switches without links, at 40 commits/s on three shared cores. The leader is cut from 24 switches, then two controllers from each other, and then 3 switches hang | `5bd7d7c8` | 2,400 | passed, with no election and no new epoch |
| The same again, to keep the logs | `5bd7d7c8` | 2,400 | passed, but with one election 10 s into the cut between controllers, whose cause was not found, and 7 new epochs |

## The eight seeds of `chaos` that were never run again

Each workload was generated by the commit at which it had failed, and no fault waits. They ran as they had then, with `--probe-rate 2000` and 24 or 60 switches
to a process, but each on a virtual machine of **eight cores**, on which a controller takes 8 to 25 s to restart.

| seed | scale | generated by | at `ae09bac` | at `79ac701`, after fixes to the queue and the judge of health |
|---|---|---|---|---|
| 3101 | 0.02 | `c26a651` | **failed**: 13 wrongly refused | passed |
| 4101 | 0.02 | `73b73b7` | passed | **failed**: 1 timed out with no majority |
| 8101 | 0.02 | `2f39f20` | passed | passed |
| 8102 | 0.02 | `2f39f20` | passed | passed |
| 8103 | 0.02 | `2f39f20` | passed | **failed**: 4 timed out, 2 of them with no majority |
| 8101 | 0.1 | `2f39f20` | **failed**: 111 wrongly refused | **failed**: 20 wrongly refused. The ten that were printed say `SWITCH_UNREACHABLE` |
| 8103 | 0.1 | `2f39f20` | no verdict: we moved its folder while it was being checked | no verdict: the lab heard nothing from a process of switches. 2 refused as `SWITCH_UNREACHABLE` |
| 9304 | 0.1 | `b9b1ea9` | **failed**: 4 wrongly refused | **failed**: 21 wrongly refused. The ten that were printed timed out with no majority |

Each has about 8,500 commits, and no report shows a broken promise. In the first round's logs, most failures are slow restarts: one controller is being upgraded when another is killed, and there is no
majority for 9 to 22 s. Those of 3101 were all so, which means that its later pass is luck and no fix. In 8101 one cold controller also owned every shard while the others loaded, and
took 3 to 7 s to prepare a wave. Two of 9304's were a fault of the queue, mended in `e374b61`. The second round's logs were not read.

## While the fair queue was built

500 one-rule commits a second from 4,000 tenants, with the leader paused for 5 s every 10 s. The whole lab had four cores, at a load average of
90 to 190 (not noted for the first run). [The journal](../decisions/fair-queue.md) describes the builds.

| seconds | build | wrongly refused | result |
|---|---|---|---|
| 80 | `df74ef1` | 79 | **failed** |
| 30 | the same, with the reports' rates | 184 | **failed** |
| 30 | `0f0fced`, before the queue | 9 | **failed** |
| 30 | time for three waves, without and with turning away on arrival | 0; 0 | nothing refused |
| 30 | the adaptive window, since removed | 10 | **failed** |
| 80 | `eafa0381` | 0 | passed. The slowest commit took 4.0 s |

## Once long work had left the deciding thread

`python3 -m audit run` at `bbc8a1e1`, on three cores of a machine with a load average of 80 to 110, ran once with 11 faults, and passed every check.

## With cancellations and large bodies

A second reader ran the audit's clients and checks with more added, on four shared cores. A third of the commits were cancelled, a token was revoked about every second,
and a quarter of the bodies were large enough to be forwarded by id. Switches' orders or answers were held while the leader was killed or paused. At the
end one controller stayed away while the other two restarted in turn. These are all the runs.

| switches | commit | committed | cancelled | probes | result |
|---|---|---|---|---|---|
| Built in | `d781dd00` | 1,416 | 1,006 | 176,524 | passed |
| Open vSwitch | `5c920a83`, before a rebase | 1,445 | 971 | 181,520 | passed |

Seeds 100,001 to 105,766 of the simulation ran at `a6f13010`. Seed 102766 **failed**: on a starved cluster, a commit timed out behind its own tenant's slow wave.
It passed on that build once such a wait counted as one for a turn.
Seeds 105,767 to 108,766 ran at `5c920a83`. Seed 105961 **failed**, which was [mended later](../bugs/silence-taken-for-good-news.md): a version was collected while a frozen switch
[with no stream to the owner](../decisions/stretching-the-grace.md#limits) held its packets.

## While the partial faults, `peak` and `gray` were added to the lab

Each had seed 1, 10 or 12 switches, and **four cores** of a machine with a load average of 80 to 160. None that failed was run again.

| run | controllers of | commits | result |
|---|---|---|---|
| The three new faults, five in all, on each kind of switch | `0f0fced` | 800 each | passed. Commits took up to 3.7 s with a slow disk and 4.5 s with a cut, on the built-in switch |
| `gray --scale 0.005 --seconds 100 --rate 20` | `522effc` | 2,024 | passed, since its faults of 6.7 s are shorter than a deadline. Bystanders took up to 7.2 s, against a usual p99 of 0.56 s |
| `lab fault`, every fault, with `--relays`, under an attached run whose commits had 60 s | `8b0cd26`, before a rebase | 1,150 | passed. Its `cutLink` came before the clock started |
| The same on Open vSwitch, with the 11 faults that need no `--relays` | the same | 1,150 | **failed**: 33 probes dropped. Those printed came up to 0.4 s after a reboot's excuse, of which the agent had taken 4.2 s to start |
| `lab fault` with two `cutLink`s on Open vSwitch | `8a1eda0` | 30 | passed, with 210 probes excused |
| `gray --scale 0.002 --seconds 200 --rate 20`, with ACLs of 100,000 rules, beside a build | `8a1eda0` | 4,024 | **no verdict**: a process of switches was silent for 5.1 s as an ACL was removed. Nothing was counted as broken. Bystanders took up to 3.5 s, about as long beside an ACL alone as in any fault |
| Four of those ACL commits alone, with one controller | `8a1eda0` | 4 | passed. Their switch took 1.1 to 2.4 s to prepare each |
| The short audit | `8a1eda0` | 1,015 | passed |
| `ChaosIT` | `f84f6aa` | 3,224 | **failed**: 7 probes dropped within 40 ms, at a rebooted switch that was still empty when its 5 s had passed. The cluster had regained its majority 2.2 s before |
| `peak --scale 0.002 --seconds 100 --rate 30` | `f84f6aa` | 3,180 | **failed**: 42 wrongly refused. The controllers' upgrade took 110 s of the 36 allowed, so the leader was killed while another was restarting |

`ChaosIT` passed at `98ffdd7` with ten cores to itself, and the short audit at `fd8003a` on five. That doesn't mend the failure on four starved cores.
`PartialCutIT` **failed** once, on five cores, by [a fault of its own](changed-tests.md#the-test-was-wrong), and passed once that was mended.

## Agents upgraded on busy cores

`release` with seed 70205 and no fault but one upgrade of all agents at once, with `--no-aot --probe-rate 300`, on four cores of a shared machine.
[The journal](../decisions/agent-upgrade-refusals.md) has the causes.

| scale, rate, switches to a process | commit | commits | result |
|---|---|---|---|
| 0.1, 60/s, 24, beside a build | `0f0fced` | | no verdict: the tenants could not be loaded in time |
| 0.05, 60/s, 24 | `0f0fced` | 3,600 | **failed**: 119 wrongly refused |
| The same | `33efef35` | 3,600 | **failed**: 524 wrongly refused. The controllers were overloaded before the upgrade began |
| 0.03, 25/s, 18; switches and agents on one core, the rest on three | `0f0fced` | 1,750 | passed, but no agent took over until the commits had ended |
| The same, with 130 s of commits | `33efef35` | 3,250 | **failed**: 8 wrongly refused. Takeovers overlapped, and left switches without an agent for up to 9.3 s |
| The same, once a slow takeover keeps its turn | just after `33efef35` | 3,250 | passed; the slowest commit took 5.5 s |

## The first runs of the fair queue on other machines

All at `f84f6aa`, on virtual machines of 8 cores. None broke a promise.

| run | machines | result |
|---|---|---|
| `release --scale 1 --rate 500 --seconds 260 --seed 70205`, with a pause and the agents' upgrade. The kill found no leader | 14 | **failed**: 70,142 of 130,000 wrongly refused or never answered. Loading took 422 s. The cluster was behind from the first second, the client sent 5.7 million hedges, the heaps of 2.75 GiB filled, and there were 59 elections |
| `peak --scale 0.1 --rate 100 --seed 2512` | one, which it starved | **failed**: 1,142 of 30,000 wrongly refused. The controllers' upgrade ran into the kill, and there were 36 elections |
| `gray --scale 0.1 --seed 2511` | one, which it starved | **failed**: one wide commit, due 4.5 s before three of its switches hung, was not prepared by then |

The same three workloads then passed, on other such machines, after [changes to retries](../decisions/overload-measured.md), hedges, the heap and the judge of health. They refused nothing, and were slow.

| run | commit | p50; p99; slowest, in ms | |
|---|---|---|---|
| `release` at 500 a second, with the pause, the kill, the agents' upgrade and three wrong clocks | `e374b61` | 529; 7,960; 45,895 | Two elections. Loading took 167 s. The deciding threads were 86 to 100% busy before any fault. One host's agents were still being upgraded when the commits ended. At `c264006` this workload had 519 refusals |
| `peak` | `79ac701` | 209; 4,486; 6,446 | Six elections |
| `gray`, its bystanders | `79ac701` | 119; 1,267; 3,396 | Two elections. The p99 was 1,215 with no fault |

## Runs on the built-in switch

Full-length `release` at commit `2f39f20`, with `--probe-rate 2000` and 24 or 60 switches to a process. **All ten passed:** no promise was broken,
none of the 6,000 commits of a run was refused, and no rule was read back or rewritten. Four to six labs shared 32 cores, at a load average of 90 to
190, so the times say little. The last four columns are the slowest commit across each fault, the restart included. Times are in ms.

| scale | seed | probes | p99 | controllers upgraded | agents upgraded | leader killed | leader paused |
|---|---|---|---|---|---|---|---|
| 0.02 | 8101 | 614,859 | 462 | 856 | 1,294 | 1,294 | 448 |
| 0.02 | 8102 | 621,022 | 261 | 210 | 285 | 664 | 647 |
| 0.02 | 8103 | 627,010 | 230 | 498 | 179 | 550 | 647 |
| 0.02 | 8104 | 626,747 | 141 | 302 | 94 | 536 | 488 |
| 0.02 | 8105 | 624,916 | 86 | 101 | 109 | 569 | 794 |
| 0.1 | 8101 | 613,977 | 675 | 1,407 | 2,250 | 859 | 783 |
| 0.1 | 8102 | 617,590 | 687 | 1,428 | 1,428 | 529 | 898 |
| 0.1 | 8103 | 626,299 | 354 | 837 | 491 | 365 | 828 |
| 0.1 | 8104 | 626,941 | 162 | 328 | 530 | 530 | 728 |
| 0.1 | 8105 | 625,509 | 135 | 150 | 365 | 365 | 630 |

Earlier, seeds 3101 to 3105 passed at both scales at `c26a651`, after [failing](../decisions/starved-machine.md) on an earlier commit and a busier machine.
Three of those runs reported 1,853 to 4,325 rules rewritten. The lab counted by when it *heard* of a write, so a lab that lagged overcounted.
`ObservingTest` reproduces that, and the lab now goes by the switch's own time. Four more seeds passed at 0.02, at `becffd7` and `00d871d`.

**Being busy caused no election.** `burst` at scale 0.02 without its fault (seed 7101, `00d871d`) made 30,000 commits at 500 a second, at a
load average of 50 to 120 and a p99 of 1,382 ms, with no election and no shard moved. A machine [starved](../decisions/starved-machine.md)
for longer than the election time-out still causes them.

## Pressure and chaos

Every full-length run on the built-in switch since `c26a651`, failures too, with `--probe-rate 2000` and 24 or 60 switches to a process, at a load
average of 20 to 330. One dropped probes; no other broke a promise, none accepted a commit wrongly, and in each the uncollected rules ended at 0.

| workload | scale | seed | commit | commits | wrongly refused | fullest table, % | most uncollected rules | result |
|---|---|---|---|---|---|---|---|---|
| `chaos` | 0.02 | 3101 | `c26a651` | 8,060 | 0 | | | **failed**: faults began late |
| `chaos` | 0.1 | 3101 | `c26a651` | 8,060 | 0 | | | passed |
| `pressure` | 0.02 | 3101 | `c26a651` | 2,564 | 0 | | | passed |
| `pressure` | 0.1 | 3101 | `c26a651` | 2,564 | 0 | | | passed |
| `chaos` | 0.02 | 4101 | `73b73b7` | 8,060 | 0 | 87.1 | 4,223 | **failed**: faults began late |
| `chaos` | 0.1 | 4101 | `73b73b7` | 8,060 | 3 | 86.1 | 14,745 | **failed**: faults began late, and piled up |
| `chaos` | 0.1 | 4101 | `1e50ad7` | 8,660 | 0 | 86.1 | 11,389 | passed |
| `chaos` | 0.02 | 4301 | `b7352d6` | 8,660 | 0 | 86.8 | 4,211 | passed |
| `pressure` | 0.25 | 4201 | `7816f1a` | 2,804 | 0 | 100.0 | 5,967 | passed |
| `chaos` | 0.02 | 4302 | `7816f1a` | 8,660 | 0 | 87.0 | 5,768 | passed |
| `pressure` | 0.02 | 4301 | `a6cf8d3` | 2,564 | 0 | 99.9 | 1,013 | passed |
| `chaos` | 0.1 | 4301 | `a6cf8d3` | 8,660 | 0 | 86.5 | 10,537 | passed |
| `chaos` | 0.02 | 8101 | `2f39f20` | 8,660 | 9 | 87.1 | 5,124 | **failed**: faults began late |
| `chaos` | 0.02 | 8102 | `2f39f20` | 8,660 | 0 | 87.2 | 3,911 | **failed**: faults began late |
| `chaos` | 0.02 | 8103 | `2f39f20` | 8,660 | 0 | 87.0 | 3,901 | **failed**: faults began late |
| `chaos` | 0.1 | 8101 | `2f39f20` | 8,660 | 543 | 86.1 | 10,454 | **failed**: faults began late |
| `chaos` | 0.1 | 8102 | `2f39f20` | 8,660 | 222 | 85.9 | 14,626 | **failed**: faults began late, and 446 probes were dropped |
| `chaos` | 0.1 | 8103 | `2f39f20` | 8,660 | 0 | 86.3 | 10,784 | **failed**: faults began late |

The six at `2f39f20` ran beside other labs, at a load average of 155 to 190; [the journal](../decisions/starved-machine.md#six-labs-at-once-and-a-cold-start) says what went wrong.
The lab's way of delaying faults was wrong, and [was replaced](../decisions/checker-and-workloads.md) in `1e50ad7`. Earlier `chaos` runs on a starved
machine dropped probes across rebooted switches, and refused commits.

### Since then

**Five fresh seeds of each workload passed at each scale:** 9311 to 9315 of `pressure`, and 9311, 9312 and 9314 to 9316 of `chaos`. They span three commits, which differ
by two fixes to cold starts. A sixth seed of `chaos`, 9313, failed at both scales before those fixes, and passed after them on a less busy machine. In none of these 41 runs was a
promise broken or a commit wrongly accepted, and the uncollected rules always ended at 0.

| workload | scale | seed | commit | commits | wrongly refused | fullest table, % | most uncollected rules | result |
|---|---|---|---|---|---|---|---|---|
| `chaos` | 0.1 | 8102 | `7d940a1` | 8,660 | 0 | 86.0 | 16,081 | passed |
| `chaos` | 0.02 | 9201 | `bb067d3` | 8,660 | 0 | 86.8 | 3,397 | passed |
| `chaos` | 0.02 | 9202 | `bb067d3` | 8,660 | 0 | 87.1 | 5,062 | passed |
| `chaos` | 0.1 | 8102 | `bb067d3` | 8,660 | 0 | 86.0 | 11,622 | passed |
| `chaos` | 0.02 | 9203 | `d8b1ca6` | 8,660 | 0 | 87.4 | 4,166 | passed |
| `chaos` | 0.1 | 9201 | `d8b1ca6` | 8,660 | 0 | 86.3 | 12,613 | passed |
| `chaos` | 0.1 | 9202 | `d8b1ca6` | 8,660 | 0 | 85.9 | 8,961 | passed |
| `chaos` | 0.02 | 9301 | `df5adea` | 8,660 | 0 | 86.8 | 3,856 | **failed**: faults began late |
| `chaos` | 0.1 | 9301 | `df5adea` | 8,660 | 0 | 86.1 | 9,801 | **failed**: faults began late |
| `chaos` | 0.02 | 9301 | `b9b1ea9` | 8,660 | 0 | 87.0 | 5,720 | **failed**: faults began late |
| `chaos` | 0.02 | 9303 | `b9b1ea9` | 8,660 | 0 | 88.2 | 4,424 | passed |
| `chaos` | 0.02 | 9304 | `b9b1ea9` | 8,660 | 0 | 87.3 | 6,264 | passed |
| `chaos` | 0.1 | 9301 | `b9b1ea9` | 8,660 | 0 | 86.2 | 9,513 | passed |
| `chaos` | 0.1 | 9303 | `b9b1ea9` | 8,660 | 106 | 86.2 | 12,734 | **failed**: commits timed out; an upgrade never ended |
| `chaos` | 0.1 | 9304 | `b9b1ea9` | 8,660 | 0 | 86.0 | 10,853 | **failed**: faults began late |
| `chaos` | 0.02 | 9301 | `b461091` | 8,660 | 0 | 86.7 | 3,246 | passed |
| `chaos` | 0.1 | 9303 | `b461091` | 8,660 | 0 | 86.2 | 8,629 | passed |
| `chaos` | 0.02 | 9311 | `faf9bdc` | 8,660 | 0 | 87.0 | 3,871 | passed |
| `chaos` | 0.02 | 9312 | `faf9bdc` | 8,660 | 0 | 87.0 | 2,986 | passed |
| `chaos` | 0.02 | 9313 | `faf9bdc` | 8,660 | 0 | 87.1 | 2,898 | **failed**: faults began late |
| `chaos` | 0.1 | 9311 | `faf9bdc` | 8,660 | 0 | 85.9 | 11,025 | passed |
| `chaos` | 0.1 | 9312 | `faf9bdc` | 8,660 | 0 | 86.2 | 10,904 | passed |
| `chaos` | 0.1 | 9313 | `faf9bdc` | 8,660 | 1 | 86.2 | 10,527 | **failed**: commits timed out; faults began late |
| `chaos` | 0.02 | 9314 | `5ee9665` | 8,660 | 0 | 87.0 | 3,175 | passed |
| `chaos` | 0.1 | 9314 | `5ee9665` | 8,660 | 0 | 86.0 | 10,306 | passed |
| `chaos` | 0.02 | 9313 | `d3c850e` | 8,660 | 0 | 86.9 | 4,086 | passed |
| `chaos` | 0.02 | 9315 | `d3c850e` | 8,660 | 0 | 86.5 | 3,844 | passed |
| `chaos` | 0.02 | 9316 | `d3c850e` | 8,660 | 0 | 87.3 | 2,972 | passed |
| `chaos` | 0.1 | 9313 | `d3c850e` | 8,660 | 0 | 86.2 | 8,743 | passed |
| `chaos` | 0.1 | 9315 | `d3c850e` | 8,660 | 0 | 85.9 | 10,808 | passed |
| `chaos` | 0.1 | 9316 | `d3c850e` | 8,660 | 0 | 86.2 | 11,343 | passed |
| `pressure` | 0.02 | 9311 | `faf9bdc` | 2,564 | 0 | 99.9 | 1,047 | passed |
| `pressure` | 0.02 | 9312 | `faf9bdc` | 2,564 | 0 | 99.8 | 1,384 | passed |
| `pressure` | 0.02 | 9313 | `faf9bdc` | 2,564 | 0 | 99.9 | 1,258 | passed |
| `pressure` | 0.02 | 9314 | `faf9bdc` | 2,564 | 0 | 99.9 | 1,084 | passed |
| `pressure` | 0.02 | 9315 | `faf9bdc` | 2,564 | 0 | 99.9 | 1,256 | passed |
| `pressure` | 0.1 | 9311 | `faf9bdc` | 2,564 | 0 | 100.0 | 5,075 | passed |
| `pressure` | 0.1 | 9312 | `faf9bdc` | 2,564 | 0 | 100.0 | 5,004 | passed |
| `pressure` | 0.1 | 9313 | `faf9bdc` | 2,564 | 0 | 100.0 | 6,039 | passed |
| `pressure` | 0.1 | 9314 | `faf9bdc` | 2,564 | 0 | 100.0 | 5,299 | passed |
| `pressure` | 0.1 | 9315 | `faf9bdc` | 2,564 | 0 | 100.0 | 4,904 | passed |

The load average was 50 to 145. The failures fell beside a full-size soak or, for 9313, a full-size load. A seed was run again only after a change to the system, and 9304 at 0.1 was not.
Two runs of seed 9302 were stopped after two minutes, to make way for a fix. [The journal](../decisions/starved-machine.md#beside-a-soak) has the causes.

## Runs on Open vSwitch

Runs of `lab generate NAME --scale 0.02 --seed SEED` and `lab run --dataplane ovs`, failures too. Each seed was fresh when first run:
48 `ovs-vswitchd` processes and 800,000 rules. Others were using the 32-core machine, so the times say little.

| workload | seed | commit | load average | commits | probes | p99, ms | result |
|---|---|---|---|---|---|---|---|
| `release`, 300 s | 21944 | `c107d0a` | up to 530 | 6,000 | 900,187 | 7,022 | passed, but the pause began after the last commit |
| `release`, 300 s | 12170 | `c107d0a` | 230 to 400 | 6,000 | 726,523 | 2,643 | passed |
| `release`, 300 s | 23406 | `c107d0a` | 230 to 350 | 6,000 | 676,959 | 6,341 | passed |
| `release`, 300 s | 15273 | `73b73b7` | 95 to 140 | 6,000 | 627,528 | 645 | passed |
| `pressure`, 120 s | 1369 | `645155e` | 100 to 140 | 2,564 | 298,197 | 349 | passed |
| `pressure`, 120 s | 5251 | `73b73b7` | 10 to 100 | 2,564 | 301,315 | 207 | passed |
| `pressure`, 120 s, 1,000 probes/s | 1416 | `73b73b7` | 80 to 200 | 2,564 | 148,385 | 272 | passed |
| `pressure`, 120 s, 1,000 probes/s | 16174 | `b7352d6` | 50 to 70 | 2,564 | 142,920 | 156 | passed |
| `chaos`, 120 s | 30119 | `c107d0a` | up to 530 | 3,224 | 697,229 | | **failed** |
| `chaos`, 120 s, scale 0.001 (10 switches) | 32471 | `c107d0a` | 160 to 350 | 3,224 | 760,064 | | **failed** |
| `chaos`, 120 s, 1,000 probes/s | 30119 | `b7352d6` | 80 to 125 | 3,464 | 155,904 | 16,646 | passed: 30 faults of all 12 kinds |
| `chaos`, 120 s, scale 0.001 (10 switches) | 32471 | `78a0140` | 5 to 20 | 3,464 | 317,697 | 9,733 | passed: 38 faults of all 12 kinds |

The probe rate is 2,000/s where none is given. From seed 15273 down, but for the two failures, 12 agents shared a process.

**The two failures of `chaos`** mixed no versions and lost no commit. In both, starved controllers took up to a minute to restart,
so that later faults began too late, and commits that should have succeeded timed out: 994 and 11.

- Seed 32471 dropped 4 probes just after pauses. That was [the lab's wiring](../decisions/paused-open-vswitch.md). The change that hid it has been undone.
- Seed 30119 dropped 3,814 probes. All of them had to cross one of the three rebooted switches after its 5 s of excuse. The
  ledger could not keep a leader, and one rebuild began 25 s after the agent was back. 81 probes also counted as out of
  order, probably because on Open vSwitch a loss looks like a denial, and so like a later version. The seed's later pass doesn't
  show that this is fixed: the machine was less loaded, there were half as many probes, and the generator had changed.

The comparison with OVN is in [against-ovn.md](against-ovn.md).

Scripts on real processes measured [the rarer large writes](../bugs/large-bundles.md#the-rarer-writes), [reading many attachments](../bugs/large-dumps.md#attachments), [a pause in a staged flip](../bugs/flip-taken-back.md)
and [a switch whose host vanishes](../bugs/vanished-switch.md). Those pages have each run, the failed ones too.

## The strict chaos, to its end

`scripts/strict-chaos --may-fail 600` at `97867c4a`, on 11 cores of a machine at a load average of about 100, **failed**, and was excused: 775 of 511,719 probes were dropped, 2 counted as out of order, and 26 of 3,224 commits were wrongly refused.
Nothing was mixed, and no commit was lost. A controller took 68 s to restart. The drops and refusals that were read are all at switches which had rebooted and were not yet back (U7).
The two probes out of order [were one more such drop](../bugs/drop-looked-like-a-later-version.md), which looked like a later version.

## A second reading of the wave's margin, the listener's ledger and the hidden flows

Scripts on real processes, once each, on three cores of a busy machine.

| what | commit | result |
|---|---|---|
| Open vSwitch: a manager, `disable-in-band` unset, other settings, mirrors | `585b1711` | **failed**: [a mirror into a VLAN leaked](../bugs/mirror-into-a-vlan.md), once the flow cache was purged. So did the control, with the setting removed and no agent |
| That mirror, and a new agent | with its fix | It leaked until the command that the refusing agent gave was run (K31) |
| A patient commit beside hasty ones that fail, three times | `585b1711`; with `6fbd7a8c` | All committed in both, so this didn't show what the core's bench did |
| The order of a steady stream through two outages and a controller's death | `237ddd0f` | No verdict: cut off after 135 s |
| Odd request ids and mistyped names | `237ddd0f` | Right as far as it got: cut off before the `cluster` commands |
| Empty voters beside a listener, which is then stopped | `237ddd0f` | They waited. Cut off before the copy of its folder had started |

## A second reading of the receipts of a broken-off confirmation

Scripts on real processes: three controllers and two agents at `68c93cf1`, on six shared cores at a load average of about 90. Once each, unless it says otherwise. The second restore kept all tokens.

| what | result |
|---|---|
| 94 tokens, the confirming controller killed half way; a repeat under a new id, and in another run under the same | None of those that were gone by then worked after the second restore. 64 stayed revoked, and the two kept ones worked |
| Refusals with no agent, one half way, and then a second restore with the agents late | All 16 revoked tokens stayed so. That refusal said that tokens were gone |
| Tokens that a refused confirmation had noted, and the next one kept | They worked after a restore |
| Level 4: a backup of `9aeba45`, its agents, then one of its controllers and a kill half way | Only the kept token was left. No receipts, as documented |
| 420 tokens, four refusals half way | Each said so. One agent's receipts grew to 256; the other had missed them, and saved the earlier revocation |
| Two controllers paused for 11 s and an agent stopped half way, twice | **failed**: [exit code 3, and no word of the revoked tokens](../bugs/restore-refused-half-way.md) |
| 4,006 tokens, no fault | **failed**: [six attempts pushed out all receipts](../bugs/missing-receipts.md#a-confirmation-that-was-broken-off), and a revoked administrator's token worked again |
| That backup at `a51df92e` | 65 receipts after fourteen attempts. Cut off before the second restore's verdict |
| Two earlier tries with that backup | No verdict: the script's switches had other datapath ids, and were turned away |

A confirmation of 94 tokens took 1.7 s at level 4, and 4.8 to 5.5 s at level 5. One command took 23 s, just after a controller's death. A refusal that revokes nothing took 1.2 to 4 s.

## A tester of clients, tokens and the switches' connections

On real processes and three cores, at `a51df92e`. Random policies of extreme values were committed, and each frame that came out was compared byte by byte with a model.

| seed | run | result |
|---|---|---|
| 1 | Random policies on Open vSwitch, with no fault | **Failed** in the checker: 181 of 12,900 frames differed. The 24 that were read had kept the tag's drop-eligible bit, of which nothing is promised |
| 2 | The same, with large commits and 8 faults of agents and controllers | **Failed** in the checker: 13 of 119,767 frames kept the tag's priority. Both fields were ignored from then on |
| 3 | The same on the built-in switch, with 13 faults | Passed: 187 commits and 58,065 frames |
| 4 | Open vSwitch is restarted 15 times: thrice in a row, with saved flows, and with its agent down | Passed: 488 commits and 121,530 frames. Losses near a restart were excused |
| 5 | One and then two agents stay down under commits, while the third restarts | Passed: 68 commits and 30,519 frames |
| | The Java client, with large, doubled and cancelled commits, three watchers and revocations, through 15 faults | Passed: 1,710 versions |
| | The same through 8 faults, among them a loss of all power and a restart of each controller in turn | Passed: 1,921 versions. `hitless watch` missed none of 433 |
| | 120 odd foreign flows on Open vSwitch | All were undone, but for an `importance` and `no_packet_counts`, which change no forwarding |
| | 18 steps on a bridge under a stream: reconnections, new ports, a second bridge, restarts | No denied frame passed. Frames were lost only while `ovs-vswitchd` or its database was down. The latter loses as many with no agent |
| | An operator's token stores a `source` that names another tenant, and an administrator pipes `get --source` into `apply` | **Failed**, 2 of 2, as a network and as a change: the other tenant's packets reached the operator's port. It passed with an honest source |
| | A frame whose IP header has version 6, or a wrong checksum | **Failed**: it was delivered, though [formats.md](../../docs/formats.md#policy) has malformed headers dropped. The checksum was tried on the built-in switch only |
| | Odd requests, and edits of links in use | All were rightly refused or accepted. One refusal named a port that no tenant used |

## A tester's runs of the operator's tools, with moved members

Real processes and the built-in switch on three cores, at a load average of up to 130, and at `a51df92e` unless named. Most ran under about 6 commits and 75 probes a second.
Those that were judged were checked for lost commits, versions that go back, and lost, mixed or stale probes.

| run | result |
|---|---|
| From `9aeba45` to this release, back and forward again, with members replaced on both. Then the raise, and a quick shrink to one | passed: 1,230 commits and 16,336 probes |
| A lone controller there and back. The leader is killed during an `add` and a `remove`. A restore is broken off by a second one, and that by a forced start | passed: 554 commits and 16,811 probes |
| One surviving disk beside two empty ones, twice; a switch removed and entered again; a forced start, and a `remove` in its hold | passed: 196 commits and 7,451 probes |
| A live controller's certificate revoked and reinstated; a restore with `--moved` set; that name added again elsewhere | passed: 533 commits and 15,916 probes |
| A raise beside an evicted switch, a new authority, and revocations. Then a backup of level 4 is restored with every agent down | **failed** by its script: 204 of 25,192 probes were lost in the 5 s in which the distrusted switches returned, as the runbook allows. All eight revocations came back |
| A commit is cancelled in a hold, and a backup with that commit and an open window is restored. Then one added member moves | passed its checks, with one `TIMED_OUT`. But it showed the next two faults |
| `cluster hold` while a confirmed restore waits for a paused switch | **failed**: it exited with 0, and 55 commits followed. It passed after the restore's end. At `0832bd5d` it is refused |
| Three added members move, and each has `--moved` only for the others | **failed**: 2,959 agents' streams ended in 30 s, and every switch was unreachable. It passed with `--moved` for itself too, and at `0832bd5d`. It **failed** again at `a5684a17`, whose documents ask for that flag |
| Added members spell their address otherwise than `cluster add` did, and the one that agents know dies, at `0832bd5d` | **failed**, 2 of 2: every switch was unreachable. It passed with one spelling, and at `a5684a17`. A first version, in which that member was removed, passed twice |
| `restore --confirm --without` with a mistyped name | **failed**, also at `0832bd5d`: it exited with 3, and had revoked every token without saying so. It passed at `a5684a17` |
| `certs` with a bad name after a good one | **failed**, tried once: it exited with 1, and had replaced the good one's key. Not run again |

## The check at `a51df92e`

By a reader who wrote none of the system, one run at a time and with no `--allow`, on six cores of a machine at a load average of 50 to 150. All seeded runs had `--rate 20` or the drills' load, and all but 7002 and 7005 had `--quick-compiler`.
Those two used the reviewers' first form of the check, which has only the first two schedules of faults. No run mixed versions or read stale data, and none lost a commit while a majority of the disks was intact.

| seed | options | versions | probes | result |
|---|---|---|---|---|
| 7001 | All faults, for 150 s | 1,986 | 197,499 | passed, with 82 faults |
| 7002 | `--dataplane ovs --seconds 120` | 2,609 | 133,235 | passed, with 43 faults |
| 7003 | `--drills old-disks,restore` | 567 | 51,814 | **failed**: 11 `reused-number` in `old-disks` (K2). No probe was dropped |
| 7004 | `--dataplane ovs --seconds 100` | 965 | 84,454 | **failed**: `rebuilt-late` at one leaf, after all six switches had rebooted (U7). Its agent took 4.8 s to serve, and then the majority was lost. 60 faults |
| 7005 | `--seconds 90` | 1,500 | 136,389 | passed, with 34 faults |
| 7006 | `--dataplane ovs --drills stalled-window,fine-print` | 335 | 10,842 | passed |
| 7010 | Four times, one controller warms up while another dies and an agent restarts. Then four outages of the majority under 60 more commits a second | 1,974 | 63,932 | **failed**: 14 `wrong-reason` after two controllers had been killed. The warm-ups and the three pauses passed. None of those 4,719 commits was lost, or took effect after a refusal |
| 7011 | A history of 1,500 bytes, a pinned version and open windows, through cold starts and an empty disk. Then a random walk of dead agents, evictions, drains, holds, reboots and restarts | 2,438 | 91,314 | **failed** by its script, which expected no broadcast address for an attachment without a `mac`. Nothing else was found |
| 7012 | `--dataplane ovs --seconds 90`. Two tenants add and drop 2,100 rules or 1,100 attachments, while agents are paused, killed and upgraded | 1,218 | 68,439 | passed, with 44 faults and 48 writes of 2,000 rules or more |
| 7013 | `--seconds 80`. Every restart has the usual warm-up. Kills, stops, pauses, cuts, old and empty disks, and faults of agents | 1,385 | 122,440 | passed, with 23 faults and no loss excused |
| 7014 | That walk, with three switches removed and entered again | 1,139 | 52,515 | **failed**: 174 `stale-packet`, all between the own ports of a removed switch whose agent was down, which [the runbook](../../docs/runbook.md) says is out of reach |

A script followed up seed 7010. Two controllers are away, and the third is sent commits for a sound switch.

| the two are | result |
|---|---|
| Paused for 6 s, and for 17 s | Passed |
| Killed, and only one is started | No verdict, three times: one can't pass the start gate alone. The script was stopped in the third |
| Killed for 15 s, twice, and started at once | Passed. In the two rounds whose logs were read, they caught up within about 2 s of voting |
| Killed for 12 s, twice, and started at once. From their first vote they run a fifth of the time, for 6 s | **Failed**, 3 of 3: 19, 57 and 6 refusals as `SWITCH_UNREACHABLE`, with time-outs of up to 5 s. After the start at once they came only about 15 s after the kill, when the agents' lease ends |
| Killed for 12 s and slowed in that way, at `9aeba45` | Passed, 2 of 2 |

## A second reading of a forged source, a hold in a restore, a refused restore and moved members

Scripts on real processes, on six cores of a busy machine. Once each, on `0832bd5d`, unless it says otherwise.

| what | result |
|---|---|
| The first scripts: a forged source; a hold in a restore; one member moved; three moved | Passed |
| A confirmation with two controllers paused and an agent stopped | Passed: the refusal spoke of the revoked tokens |
| Thirteen more forged sources, an honest one with odd characters, and `-o json` | Passed |
| A hold at each controller while a restore waits | Refused at all three |
| A hold while a confirmation revokes tokens | Answered with success, and [ended by the restore](../bugs/hold-in-a-restore.md) |
| Under load: three added members spelt otherwise, a rolling move of one, then two more, with `--moved` on all | Passed: 543 commits, 12,344 probes, none lost or wrong. Two commits timed out while the rolling move left no majority |
| Lone members that are spelt otherwise replace each other | Passed, since the one that is removed names the other as it goes |
| Such members grow to three, and the first is killed | **failed**, twice: [every switch was unreachable](../bugs/moved-member-disowned-itself.md). Passed with one spelling, and on the release before, where a first try ended in a mistake of the script |
| Founders that each spell their own address for agents otherwise | **failed**, also on the release before: 502 and 448 streams ended in 5 s, and no commit succeeded. Passed with one spelling |

## A second reading of the budget of receipts, and of four small fixes

On real processes and six busy cores, at `a5684a17`.

| run | result |
|---|---|
| Two controllers are killed for 12, 0, 12 and 20 s and start slowly, or are paused for 17 s | Passed: no `SWITCH_UNREACHABLE`. After the kills 137 commits were refused because nobody could vouch |
| One controller and one agent are dead | Passed: that switch was named 7 times of 7, and the other took commits |
| Wrong names in `restore --confirm` and `certs` | Passed: nothing changed |
| `certs --days 9999999`, and a larger number | **Failed**: [the key is replaced, and the certificate can't be read](../bugs/typo-changed-something.md). Nor can that of `9aeba45` |
| Four refused edits of links | Passed: only ports in use were named. A first try had a wrong field in three of them |
| Members that spell their address otherwise, and one death | Passed |
| 4,006 tokens, no fault | Passed: 65 receipts after six attempts |
| A restore of 70 tokens with the agents down, and later one of three administrators | **Failed**, 2 of 2: [those got no receipt](../bugs/missing-receipts.md#a-confirmation-that-was-broken-off). Passed with the agents up, and at `0832bd5d` |
| The confirming controller is killed as the ledger is accepted, and the call is repeated under a new id | **Failed**, 2 of 2: no receipts. Passed under the same id, and at `0832bd5d` |

## Room that came at the last moment

In the simulation.

| run | result |
|---|---|
| Seed 9032133 at `9bb329fc` | **Failed**: [sound switches were blamed](../bugs/room-at-the-last-moment.md) |
| That seed with the fix | Passed. The commit is refused as `TABLE_FULL` |
| Seeds 1 to 1000 with the fix | Passed |
| The three planted bugs in the changed files | All were caught |

## A second reading of the agent's lists of controllers, and of slow disks

On real processes and eight busy cores, at `9bb329fc`.

| run | result |
|---|---|
| One added member moves, or all three, with no `--moved` for itself | Passed: no stream ended in 30 s. 894 commits, 13,068 probes, none lost or wrong |
| Added members that are spelt otherwise, and one death. Founders that are spelt otherwise | Passed |
| Notes left by an earlier restore. A confirmation that is killed and repeated under a new id | Passed: no revoked administrator worked again |
| `certs --days` 0, 36501 and 9999999 | Passed: refused, and no file changed. 36500 works |
| Under load, with half of the agents' flags spelt otherwise: three shrink to one, which is replaced, grows to three and loses one | Passed: 315 commits, 3,970 probes, one stream from each agent to each controller |
| A founder spells itself otherwise. The two others are removed, two are added, and it is killed | **Failed**, 2 of 2: agents never dialled the newcomers, and every switch was unreachable. Passed with one spelling, and at `9aeba45` |
| One of two founders spells the other's address otherwise | **Failed**: 58 streams ended in 6 s, though commits went on. Passed with one spelling, and at `9aeba45` |
| The same with three founders, one dead, and the agents restarted | **Failed**: 68 streams ended in 6 s. A first try restarted a second controller, which rightly waited for the dead one |
| Under load, a thief runs a cluster of its own at a member's address | Agents kept the true controllers, and dropped the thief once it was revoked. Its removal **failed** for 30 s, so a later death left no majority |
| That thief is removed, revoked or not | **Failed**, both: 503 until it was killed. Passed with no thief, and at `9aeba45` (revoked) |
| A running controller is revoked, and then removed | **Failed**, 2 of 2: 503 for 8 and 25 s, until it was killed. Passed without the revocation, and at `9aeba45`. One try did not start, since its ports were in use |
| Syncs of 1,500 ms | Found in 0.7 s, twice, as at `9aeba45` |
| Syncs of 300 ms, a few seconds after the start | Found in 8.1 and 7.6 s, and in 1.1 s at `9aeba45`. The cause was not looked for |
| Syncs of 300 ms, and that process stands still for 150 ms in each 500 | The others found it both times. It found it itself in 2.9 s, and once not in 10 s. At `9aeba45`: 1.4 s |
| The same with 120 ms in each 200, and 150 in each 180 | The others found the first. Nobody found the second in 12 s. So too at `9aeba45`. No commit failed and no probe was lost |

## Two fresh seeds

| run | result |
|---|---|
| Seed 9088496 | **Failed**. Passed after [its fix](../bugs/stale-appeal.md) |
| Seed 9081878 | **Failed**, and [is left](../bugs/stray-put-back.md) |
| Seeds 1 to 3000, after that fix | Passed |

## A second reading of countersigning while loading

On real processes and eight cores, at `9bb329fc`. Once each, unless it says otherwise.

| run | result |
|---|---|
| Two controllers are killed for 12 s and start slowly, twice | Passed: commits succeeded from 6.9 and 7.6 s after the start. Before that there were only 503s |
| One of five is revoked while another is down, which then loads its own, an empty or an old disk | Passed: 104 challenges for that certificate were refused, and 100 for a true one signed. Its holder got no call through |
| It is revoked while the other loads, three times | Passed: no signature after that. Once its holder's other calls were answered for under a second more |
| A member's other calls on the early port | No crash. A handover took over 4 s, and then held |
| A controller is paused for 20 s | Passed: the others' open files stayed at 271 to 273. The script's time limit then ended it |
| `cluster add`; an upgrade from `9aeba45` under load | Passed. In the upgrade 107 commits and 2,912 probes, none lost or wrong |
| The new test of the redial, with and without busy cores | Passed 12 of 12 |
| The new test of the loading, again and again in one JVM | **Failed** in 12 of the 15 runs that followed a pass, by an exception from the run before. None of 8 with that caught in `LocalQueries.answer`. The test that follows it in its class passed 5 of 5 |

## A second reading of the last four fixes

On real processes and eight cores, with up to five clusters at a time. At `e81d15a8` and once each, unless it says otherwise.

| run | result |
|---|---|
| Three added members all move, under load | Passed: 447 commits and 6,820 probes, none lost or wrong |
| Added members, or all founders, spell their own addresses otherwise | Passed, both |
| One founder spells another's address otherwise, with two and with three | Passed: no stream ended |
| Two founders are replaced, and the third, which is spelt otherwise, dies | Passed |
| One of two founders spells every address otherwise | **Failed** (U12): 165 streams ended in 5 s, and commits flowed. None with one spelling. At `9aeba45` 1,753, and no switch was reachable |
| One of three does, and another dies, twice | Passed. At `9aeba45` it **failed** before the death, with no switch reachable |
| The agents then restart | **Failed** (U12): 143 streams ended in 5 s. Commits took up to 2.9 s, and one switch was shown as unreachable |
| A revoked member that still runs is removed; so is a thief | Passed, both |
| Under load: a removal that would cost the majority, then that of a revoked leader, then that of the only member which has not handed over | Passed: the first was refused. After the last, commits waited about 6 s. 226 commits and 3,570 probes, none lost or wrong |
| 78 commits whose room comes at about their deadline | Passed: 43 succeeded and 35 got `TABLE_FULL`. The history agreed with every answer |
| Three empty voters and a listener start. The listener stops, a voter pauses, and the folder is copied | Passed, and again at `40732f42` |
| The same, but the only voter with a log loses it during a cold start, three times | **Failed** in part: two voters forgot the listener's log. They elected nobody, and the copy gave every commit. In two of these the cores were so busy that starts took minutes, and one missed its limit for being ready. Passed at `40732f42` |
| The same, with the disk lost too late | Void: the voter had been elected already |
| The voters' `--member` lists lack the listener, three times | **Failed**: they founded an empty cluster, and the listener was shut out. The copy was tried once, and gave every commit. A fourth run was void, since the cores were too busy for a start |
