# The load audit of 0.9.0

A model that wrote none of the features ran [the audit under load](../../docs/audit.md#overlapping-faults-under-load) on five cores of a crowded machine. It mended two of the bugs that it traced.

## The earlier failures

| seed | loss | cause |
|---|---|---|
| 81009 | 201 probes from the 39th second | A spine without an agent kept its link to a returned leaf closed (9-T8) |
| 81009 | 15 packets of connections from the 47th second | [A spine left while a mute leaf sent through it](../bugs/routes-beside-isolations.md) |
| 81002, 81005 | Two and six packets, up to 1.8 s after a leaf's return | [A refilled spine had no route to it until the next plan](../bugs/routes-beside-isolations.md#a-returned-leaf-waited-for-the-next-plan) |

The losses of 81009's first burst now have a finding of their own, `link-awaits-agent`, which still fails a run. None of the three seeds has been run again.

## The runs

Each is `python3 -m audit.load --network-files --quick-compiler --seed SEED`, so each has edits of machines once the level allows them. *Upgrade* stands for `--faults none --seconds 1 --upgrade-from`, and a build of that commit.
Such a run upgrades, goes back, upgrades again and raises the level. Builds and tests shared the cores for part of most runs, and the whole check shared the machine with the last three.

| seed | build | more arguments | faults, versions, probes | verdict |
|---|---|---|---|---|
| 91001 | `6ddb2363a` | `--dataplane ovs --rate 12 --probe-rate 400`, upgrade from `6bacc579` | 28, 6,569, 305,987 | Passed |
| 91002 | `5d4b534e8` | `--forge --hubs --dataplane ovs --rate 10 --probe-rate 400 --seconds 150 --gap 1 --faults planned-reboot,urgent-deny,planned-beside-mute,returns-beside-blank,dark,hub-kill,hub-cut,pause,handover,agent-pause,cut-control` | 53, 1,789, 94,397 | **Failed.** One reply was lost, since [a waiting file kept its paths across an isolated switch](../bugs/routes-beside-isolations.md#a-waiting-file-kept-its-paths-across-a-switch-that-was-isolated-meanwhile). That is mended |
| 91003 | `5d4b534e8` | `--forge --rate 12 --probe-rate 500 --seconds 150 --gap 1.3 --faults spare-replaces,long-mute,planned-reboot,returns-beside-blank,pause,zombie,cut,isolate,handover,agent-kill,agent-upgrade,hang,cut-control` | 46, 1,715, 99,351 | **Failed.** One [answer came 5 s late](../bugs/warnings-held-an-answer.md). That is mended. A spare replaced a paused voter, which then woke and stopped |
| 91004 | `80fa7641b` | `--dataplane ovs --rate 10 --probe-rate 400`, upgrade from `6ddb2363` | 28, 6,353, 287,053 | **Failed,** by the audit's mistake. It left `confirmsUpTo` out until the raise, as 0.6.0 needs, and 0.8.0 rightly refused one empty commit for that (P185). It now looks at the first level |
| 91005 | `f6cf7cce7` | `--rate 10 --probe-rate 400`, upgrade from `6bacc579` | 28, 4,535, 190,397 | Passed |
| 91006 | `f6cf7cce7` | `--forge --hubs --dataplane ovs --rate 8 --probe-rate 300 --seconds 130 --gap 1.3 --faults long-mute,planned-reboot,urgent-deny,planned-beside-mute,returns-beside-blank,hub-kill,hubs-gone,pause,handover,agent-upgrade,cut-control` | 40, 1,033, 54,964 | Passed, with two planned isolations |
| 91004 | `f6cf7cce7` | As before, with the audit mended | | **No verdict.** It was ended for lack of time after the raise, before its last reads |

No run that was judged mixed or leaked a packet, or lost a commit. Seeds 91002 and 91003 have not been run again with their fixes.
These runs had no killed controller apart from the upgrades, no lost disk of a controller, no flood and no eviction, and their rates are a fifth of the default.

**Forgeries.** None of the 49 was missed. Four are new drops beside an isolation: of a probe that avoids the switch, on the underlay as a spine leaves, beside an isolated leaf, and just after a leaf's return.
The last was shown on the kept record of seed 81004. Three older ones found nothing to forge from in any of these records: `undone`, `waited-for-absent: mute` and `stale-packet: in force elsewhere`.

**What the audit doesn't reach.** It has no peerings, no Neutron, and nothing that makes a controller's rounds slow. Its spare dials the others directly, so no cut parts it from them, and the spare itself has no faults.

## The kernel datapath

`python3 -m audit.kernel --from "$(scripts/build-commit 6bacc579)" --commit-in-restart` passed on `4d8e37d5a`, in 599 s. None of 307,036 packets was lost, and no datagram was mixed or stale.
A tenant committed 76 times while the agents were upgraded, which this audit used to leave out, and 86 times in the step that runs `hitless-restart-ovs`. The record doesn't say how many of those waited for the restart.

That option is off in the check. Commits are held for two minutes at most, and the emulated step has taken 107 s there.

## Second readings

| change in the simulation | verdict |
|---|---|
| `WindowExcuses`, and `DriftWatch` for routes | Stricter |
| `Referee`, for a removed edge that is pending | It excuses only what P178 excepts |
| `DriftWatch`, for an emptied switch | It excuses only the entries that turn frames back at edge ports, on a switch that has no place and no slice |
| `HeldAnswers`, and `CachedFlows` for a lost carrier | They judge the same things, and date or blame them more exactly |
| `CollectionWatch` | It no longer waits for a switch that had no routes, and so could pass no packet on |
| `IsolationTrial.requireShutOut` | Looser by what is left of the trial's own slow path, which is under 3 s. No promise names that time |
