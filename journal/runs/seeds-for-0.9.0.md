# Fresh seeds and second readings for 0.9.0

A model that wrote none of the product ran fresh seeds of the simulation while this release was being built, and read the changed tests and the new capabilities.
The machine was crowded, so the times mean nothing.

## The runs

Each block is `./hitless simulate --first-seed FIRST --seeds 1000 --threads 16 --most-failures 1000`. A *merge* is a throw-away build of main with the branches that landed next.

| first seed | build | failed |
|---|---|---|
| 1000000 | `dc198ea60` | 1000367 |
| 1001000 | `dc198ea60` | 1001314 |
| 1002000 | `dc198ea60` | 1002013, 1002097, 1002141 |
| 1003000 | `dc198ea60` | None |
| 1004000 | The same, with the first two mended | 1004313 |
| 1005000 | The same | 1005280 |
| 1006000 | The same, with the first six mended | None, but no seed reached the rare path `LOST_COMMITS_ON_FEW_SWITCHES`, so the command exited with 1 |
| 1007000 | `c20d9b4e4` | None |
| 1008000 | `c20d9b4e4` | 1008061 |
| 1009000 | A merge on `c20d9b4e4` | 1009568 |
| 1010000 | The same | None |
| 1011000 | A merge on `28b61d04f` | None |
| 1012000 | The same | 1012704 |
| 1013000 | The same | None |
| 1014000 | A merge on `7a95847c1` | 1014037 |
| 1015000 | `e4c0e9000` | None |
| 1016000 | `e4c0e9000` | None |
| 1017000 | `e4c0e9000` | 1017650 |

The last two blocks of the 20,000 were not run, since the final build needed the machine. Seeds 1 to 3,000 passed on the cores of `e4c0e9000`, in three blocks. The first of those reached neither `BUSY_DECIDER` nor `SLOW_DISK`.
On the merge on `28b61d04f`, 1,500 seeds of `--trial ISOLATION` and 1,000 of `--trial QUEUE` passed, each from 3000000 on.

## The failures

Three were bugs of the product. Each seed but 1017650 passes with its fix, on the build on which it failed or one that differs from that only by these fixes.

| seed | check | the cause | the fix |
|---|---|---|---|
| 1001314 | `NO_COMMITTED_FLOW_REMOVED` | **The product** [isolated a switch that paused twice](../bugs/second-pause-isolated-a-switch.md) | See there |
| 1017650 | `NO_COMMITTED_FLOW_REMOVED` | **The product** isolated a switch likewise, after a first pause that was too short for a hello | **None.** It is a known issue |
| 1012704 | `RIGHT_VERDICT` | **The product** [let a link in use be removed](../bugs/link-removed-during-an-unproven-start.md) | See there |
| 1000367, 1002013 | `OLD_EPOCH_REJECTED` | A write that flips nothing reached the tables before the next epoch was accepted. Its answer was held, and the judge dated it by the next owner's write | A write is dated by the last bundle that left the tables with just its rows and stamp, unless another unanswered write asks for the same. A first mend wanted it to be its tenant's only unanswered write, and missed 1002013 |
| 1008061 | `OLD_EPOCH_REJECTED` | A stranger flushed the tables while such an answer was held, and the judge dated the write by the repair | The repair changes no date, unless another write came in between |
| 1002141 | `FOREIGN_WRITE_MENDED` | The judge took the steps of a route for ports of removed links, and excused their loss. When saved flows put one back, it looked like a stray | They are no longer excused, which is stricter |
| 1005280 | `FOREIGN_WRITE_MENDED` | Saved flows took all slices from a switch that was not in the fabric. The judge wanted the entry of their edge port back | That one kind of entry is excused, while the switch has no place and no slice |
| 1002097 | `COMMITS_PASS_THE_ISOLATED` | The trial gave `switch isolate` 2 s while the slow path of its own step before was still on | The 2 s count from that path's end. That is looser by under 3 s in this one case, for which no promise names a time |
| 1004313 | `IN_FORCE_IS_TRUE` | An answer named an edge as pending, and arrived just after that edge's removal. The judge wanted its links closed | P178 excepts pending edges, and so does the judge |
| 1009568 | `CONFIRMED_IS_TRUE_OF_PACKETS` | A cable was pulled, so a cached flow would now take another link. The judge blamed the next bundle, which was a tenant's prepare | The simulated cache follows a change of carrier by itself |
| 1014037 | `NO_COMMITTED_FLOW_REMOVED` | A returning switch had an old route through a neighbour that was blank and had no agent. The judge wanted the collection to wait for that neighbour | A switch that had no routes is not waited for, since it passes nothing on |

A second model read these changes of the judges, and accepted them.

Seed 1014037 leaves a lead that was not tried. A sweep doesn't drain a link that awaits a mute neighbour's confirmation, although an old route may still use it. If that neighbour has routes and pauses just then, its packets may outlast their version, as in 3-T68.

The planted bugs of the fence, of drift, of removed edges and of paused switches were still caught after the first six fixes, and those of sweeps after the last.

## The final build

**20,000 seeds were not run on it.** They slowed the whole check, and would have taken two hours, so the run was ended after two blocks. Each had `--threads 24`.

| first seed | build | failed |
|---|---|---|
| 2000000 | `c4e11c5be` | None |
| 2001000 | `c4e11c5be` | 2001719 |

Seed 2001719 broke `CUT_IS_WORKED_AROUND`, by a bug of the product that **is not mended**. Nobody could reach the leader's peer port. It found itself cut off, but neither other controller was willing to lead.
After 2 s it took all shards, since it believed the others silent, and a commit through one of them had no answer in the 250 ms that the trial allows. No answer was wrong.

The cause is reasoned from the timeline, and was not shown. Each of the two had found itself stuck more than once, 13 s before, and so was probably still on a doubled probation in its own eyes but not in the other's.
`ClusterHealth.mayLead` then has each leave the lead to the other, until one's probation ends. A cure would be to let a controller on probation take the lead whenever the present leader is worse.

## Two gaps of the judges

- A commit that is refused behind a confirm window was excused for 4 s past the window's end, since a window may be extended. Now it is excused for that long only if a commit that could confirm was waiting near the end, and otherwise for 0.1 s. The judge can't see whether that commit was really held back.
- A restore now takes back the judge's window and its excuses. No verdict depends on that yet, since late refusals are not judged after a restore.

Four cases of `TenantHistoryTest` failed first.

## Second readings

The names of all tests at `6bacc579` were compared with today's. These had become shorter, and no case has to be put back.

| test | what went | verdict |
|---|---|---|
| `ApplyLevelTest` | Three cases of the command's own compiler for levels below 9 | That code has gone. The other two cases are in `ApplyAtFakeControllersTest` |
| `ClusterUpgradeIT` | The walks from releases before 0.6.0 | It has moved, and asserts the same from 0.6.0. It also shows that older releases are refused |
| `KnownBugsBelowLevel9Test`, `KeptRowsBelowLevel9Test` | Bugs that only lower levels had | `RestoredLinksTest`, `RestoredGuardsTest` and `KeptRowsTest` assert the right behaviour |
| `AnswersAfterAChangeTest`, `RestoreTokensTest`, `OpenVswitchCacheTest`, `CommitRequestsTest`, `RestoreLatchTest`, `TenantRepairsTest`, `HeldUpPacketTest`, `RestoredLevelTest` | Cases at levels below 9 | The product no longer runs there. The other assertions are the same |
| `CarrierCountsTest` | A case at level 7, and the known bug 3-T59 | That bug's case now asserts that a link with no lease is closed until it answers. [The decision](../decisions/link-leases.md) gives the reason |
| `ProofWatch` | The exemption for agents below level 6 | Stricter |
| `AgentStream` | Its judging | It has moved to `Exchange` unchanged |
| `RevocationPollTest`, `SuccessorTest`, `OldDisksTest` | The known bugs K12, 3-T15 and K2 | They went with their fixes. `OldDisksTest` now runs at level 9, and `UnprovenStartTest` has the later levels |
| `LabFaultIT`, `QuarantineTest` | Set-up | The same assertions |

The tests that went with the fixes for connections, bound ports and stolen controllers were not read one by one.

Of this release's changes, these were read and are as strict: the counts in `OpenVswitchTest` and the capacity in `Edge`, `IsolationMeetsOthersIT`, the audit's `absences.py`, and its kernel scenario, which now also commits while old agents are upgraded. So are the audit's `members.py` and its finding `link-awaits-agent`, which only renames a drop and still fails the run. The stand-in of Neutron's `test_passes.py` still refuses every commit on an old base, and the planted bug `owner-applies-another-draft` is the same bug on a new line. `HeapTargetTest` went with its class.

## New capabilities, on real processes

Each was a lab of three leaves, two spines and three controllers on a merge.

| what was tried | verdict |
|---|---|
| A commit wants another tenant's attachment: plainly, beside a waiting file that keeps it, and beside a removal that a mute spine holds back | The conflicts were true, and a later commit of the same tenant passed. **The waiting commit was listed as only queued, and got the 503 of an overload** (P30, P78). That was mended before it landed |
| A spare, under commits: the leader is paused until it is replaced, and woken. A second voter is killed, a switch reboots with an empty disk, and all controllers restart with their old lists of members | Held. The woken leader gave a 503 and stopped, and none of 177 commits was lost or refused. A first try failed by a mistake in its script |
| 376 racing edits of 30 machines, with 62 cancellations, a mute leaf and each controller paused in turn | Held. The versions had no gap, the file and the attachments were those of the committed edits in order, and no cancellation's answer was false |

The lines for new calls, the knocks at a closed port, blank returns, slow rounds, the Neutron driver's fence and the new draft after an isolation were only read. `hitless queue` doesn't list the calls in those lines, which P78 now says. No packet was sent in these labs.
