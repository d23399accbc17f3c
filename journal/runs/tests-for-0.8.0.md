# The promises, checked while 0.8.0 grew

A model that wrote none of the product read each change for what it makes false elsewhere, and tried that on real processes. It had four cores of a machine whose load average was 50 to 200, so times mean nothing.
The numbers are those of [the list of promises](../../docs/promises.md). "Held" means only that these runs saw nothing.

## What was found

Reading found all of these, and the load none. Each was shown in a lab of three controllers and built-in switches.

| id | what it takes | what happened | outcome |
|---|---|---|---|
| 8-T1 | A leaf's agent is paused, and a file with a confirm window denies everything | The commit went on without that edge, and its rollback then needed the edge. Two live edges stayed cut off, and a rollback by hand timed out (P27, P76) | Fixed in `da7e8cfb` and `7ba308c8` |
| 8-T2 | `switch isolate` of one spine, and then of the other | It said "can be rebooted", and no packet crossed the fabric (P8) | Fixed in `35484038` |
| 8-T3 | Controllers and switches lose power together, and one leaf stays off | Blank neighbours get no survey during the hold, so none reported the dead links. The hold lasted, and every switch stayed empty (P190) | [Fixed](../decisions/isolation.md#after-a-sites-loss-of-power-8-t3) |
| 8-T4 | In a confirm window, an edit says what the unconfirmed file says | The automatic rollback brought a deleted machine back, and took an added one away (P200) | Fixed, and its script has passed since |
| 8-T5 | An edit deletes a machine, a file follows, and then `rollback --to 1` | The machine was attached again (P199) | Fixed, and its script has passed since |
| 8-T6 | A tool puts a fabric that names no halls, while the agents use hubs | Every agent was turned away | Fixed in `a38e4e775`: a hall that is left out is kept. Putting one switch in a wrong hall still turns its agent away, with an alarm |

## What held, by script

- **Beside a mute edge,** `apply`, `trace`, `status`, `rollback` and `delete` said truly which edge lagged, and a drain waited for the version that it pinned.
- **On an isolated switch,** two tenants swapped their attachments and three quarters of the table, and it returned in 2 s. A spine rebooted beside a mute leaf, and commits went on. Pauses of each hub and each controller didn't end a planned isolation.
- **Edits** got past no block by a move, a new name, a window or a rollback, and a deleted tenant's machines didn't come back. After each of 220 random edits, compiling the whole file changed nothing.
- **A program of 0.6.0,** that release's own `python3 -m audit run`, passed against `194a4f14` with 11 faults and 76,823 probes. One of its 64 tests of the API couldn't run, since its copy lacked a `.proto` file.

## The load

Each is `python3 -m audit.load --network-files --quick-compiler`, with `--rate 15` and a `--probe-rate` of 500 or 600. Seed 80801 had 20 and 800.

| seed | build | more arguments | faults, versions, probes | verdict |
|---|---|---|---|---|
| 80801 | `4df3bf16` | `--seconds 90` | 67, 745, 125,558 | **Failed,** see below |
| 80802 | `3c41ab6f` | `--seconds 80 --dataplane ovs --faults long-mute,agent-pause,handover --gap .6 --forge` | 43, 740, 59,948 | Passed |
| 80803 | `194a4f14` | `--seconds 100 --hubs --gap 1.3 --faults long-mute,hub-kill,hub-pause,hub-cut,hubs-gone,agent-kill,agent-upgrade,kill,zombie,pause,cut-switches,hang,cut-control` | 26, 1,064, 83,679 | Passed |
| 80804 | `7131367c` | `--seconds 36 --faults long-mute,dark,dark-intact,planned-reboot,urgent-deny --gap .1 --forge` | 9, 2,142, 119,929 | Passed, with 18 commits that had to pass an absent switch |
| 80805 | `86b3149e` | `--seconds 100 --dataplane ovs --gap 1.5 --faults all,-flood,-starve,-reboot-all,-fourth-voter,-name-returns` | 61, 1,746, 145,887 | **Failed,** see below |
| 80807 | `691a6b54` | `--seconds 90 --hubs --forge --faults long-mute,dark,planned-reboot,urgent-deny,hub-kill,hub-pause,hubs-gone,agent-kill,agent-upgrade,reboot,zombie,pause,handover` | 32, 526, 70,298 | **Failed,** see below |
| 80808 | `691a6b54` | `--seconds 14 --hubs --faults long-mute,hubs-gone --gap .25 --forge` | 6, 526, 59,860 | No finding, and **one forgery missed** |
| 80809 | `f51e53411` | `--seconds 15 --faults pause,agent-kill` | 4, 311, 22,747 | Passed |

`--seed 80806 --drills restore --quick-compiler` passed at `35484038`. No run had `--upgrade-from`, and no run on Open vSwitch has passed with a dark switch.

**Seed 80801** ran under the judge of 0.7.0, and had three findings.

- 39 dumps of a leaf lacked rules of the committed version. They were rules that only a lagging edge's own packets meet, which that judge didn't know.
- The cluster was held after all controllers had lost power. It has been meant to since 0.7.0, and the judge had never been told.
- Ten packets from a rebooted leaf were dropped, up to 17 s after its start, while its own agent and two others were paused. That fits 3-T79, which was mended later. It was not traced.

**Seed 80805** ran while the whole `./check` had the same cores, and a controller took 40 s to restart. No packet was mixed or leaked, and no answer was wrong.

- About 1,100 packets were dropped after a leaf had been off for 30 s. The log of Open vSwitch shows why: it dials a dummy link ever more seldom, and waited 32 s. The fault `dark` now plugs the cables in again.
- Four refills took over 5 s, 17 more packets were lost after one of them, 28 commits had no outcome in 7 s, and an alarm named a leaf as silent just after its reboot. Starvation would explain them, and they were not traced.

**Seed 80807** had a load average of 170, and an agent took 9 s to start. No packet was mixed or leaked, and no answer was wrong.

- A leaf's refill took 11 s, and 1,243 probes were lost meanwhile. Its agent was paused 3.6 s after it had begun to serve, and its own routes came only after that pause.
- Two more switches got their routes 4 s after their agents served, and hosts' packets were lost meanwhile.
- A spine rebooted while the other had been without an agent since the run's fifth second, and the underlay carried nothing for 4 s. The second may not have had its first routes by then. **That is not traced.**
  A lab in which the mute spine had its routes went around the dead one, with one probe of 16 lost in the first 2 s.
- An alarm named a leaf as silent 2 s after its agent served.

**The forgeries.** Each new one was noticed in some record: needless isolations of a mute edge and of a hall without hubs, an isolation that never ends, commits that wait for a mute, dark or planned switch,
a false `inForceElsewhere`, a packet that escapes an urgent deny, a noticeable lag, and a lost edit. Two forgeries were missed, and both were at fault themselves.
In seed 80807 an isolation was forged while both spines were blank, which is a true cause. In seed 80808 the forged mix looked just like version 58. Both now choose a case that no true record could have.

## What changed in the judge

| change | why it is no looser than the promise |
|---|---|
| A leaf's dump may lack the committed version | It must hold the whole of a version that no answer has overtaken at that edge, and every rule and attachment of the committed version that the spines' packets meet |
| A packet may be lost at an isolated switch, whose dump may lack anything | The isolation must have had a cause, and must end 5 s after that cause and any hold for flapping. An isolated spine excuses nothing on the underlay while the other works |
| A hold is no finding | Only that of an unproven start, and only while most controllers are coming back from a loss of power |
| Hosts' packets are held to answers that are in force elsewhere | That is stricter |

The findings now name the promises by the list's numbers. Those above 73 used to be the numbers of [an older list](verdicts.md).

## Second readings

Every replaced test and judge that an author named was read against the one before. They were as strict, or had changed just as the manual did, with two exceptions.

- `RefillTest.anotherAgentGoesOnWaiting` asserts the opposite of what it did. That puts the guards before packets, on purpose.
- `CarrierCountsTest` now asserts the short loss that 3-T59 complained of. It remains only for Open vSwitch at level 9.

The arguments that no fix is possible hold for the rest of K28, for deleted steering flows, for a switch that was cut off before its restart, and for 4-T1.
Later fragments, and a guard that is added during a restart of under 5 s, are trade-offs and not impossibilities.

The scripts of 8-T1, 8-T2 and 8-T6 were not run again after their fixes.
