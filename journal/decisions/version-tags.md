# A version's number can repeat after old disks, so a version has a tag (K2)
<!-- topic: The ledger -->

**The problem.** After [a tenant was made to wait for one edge](edges-as-witnesses.md), the drill `old-disks` still gave 12 versions out twice. All were of a tenant
with no edge, which committed while no agent at all was running. A tenant whose one heard edge had missed the lost commits could do the same. A client's `baseVersion` then matches another policy.

| option | verdict |
|---|---|
| Skip numbers at every cold start, or at those with a silent switch | No. Every accepted change makes the next version, and a power cut is inside the fault model. It would break that promise to guard a fault outside it, and wouldn't stop packets from mixing |
| Commit nothing until every switch is heard | No. One dead switch would stop all tenants after a power cut. It would still miss a lost commit that wrote to no switch |
| Write the newest mark to all switches all the time | No. It costs a write for each switch, and a switch that was cut off in the lost history misses those too |
| **Give every tenant a witness** | Chosen. With no edge, it is one of its switches. With no switch, it is half of those that ever had an agent |
| **Let the base name the policy, and not only the number** | Chosen. Reads and answers give a `versionTag`, and a commit may give it as `baseTag` |

They were weighed by reasoning. Half of the fabric, and not one switch, because agents come back in any order, and the first may be one that no lost commit wrote to.
A new tenant waits for nobody: a cluster must take its first commits before it has switches, and the tenant's number is drawn, so its packets can't mix.

The tag is a seal of the tenant's name, the version and the sum of its slices' digests. It shows nothing of those digests, which tenants must not see. It is not stored, and every history of a cluster
has the same key, so two histories with the same policy under the same number agree, which does no harm. It costs one lookup for each of the tenant's switches in each answer. `plan --save` puts it in the plan.

## What can't be detected

Take two runs. In the first, all controllers restart on current disks while the switches in a set S are silent. In the second, commits that reached no switch outside S are made first, and then the disks are put back.
The disks and every message are the same in both, so the controllers do the same. In the first run they must sooner or later take a commit that needs nothing in S, and give it the next number. In the second, that number is a lost one.
S may even be empty, if the lost commits wrote to no switch. Only the client has seen both histories, and the tag is how it says which one it means. The fault model states this.

**Tests.** `OldDisksTest` has the former known bug with its assertion unchanged, a tenant with no switch, and the undetectable case, in which the number repeats and the tag is refused.
Its test of an open wave now gives the tenant a rule on a switch that is heard, since the wave would no longer open otherwise.
The drill `old-disks` with seed 45013, which had failed, passes: 254 versions and 19,273 probes, with no number used twice. Seeds 74000 to 74299 of the simulation pass.

**A changed check.** Seed 196 then failed the trial `FAILED_COMMITS`: a tenant with no edge had its only switch silent, all controllers restarted, and the trial demanded a commit. That is the very run in which the former known bug's test demands none,
since nothing tells the two apart. A false answer is worse than a refusal, so the trial gives way, as it had for edges. It accepts `SWITCH_UNREACHABLE` when its own model says that the tenant has no edge and all its switches are silent. Its faults, timing and seeds are as they were.

## Every agent in reach is a witness

**The cause.** The one edge that a tenant waits for may have missed the lost commits, and only the switches that they changed had their mark. So one dead switch could hide them, while all others were heard.

**A failed attempt** had a survey leave that mark in every switch's tables (`5262eb95`). Seed 27 of the simulation then broke `QUIET_HANDOVER`: the survey came seconds after the last commit, and replaced an entry during the agents' restart.

**The fix.** From level 9, an owner that commits beside a silent or pinned edge tells the mark to every agent that it has surveyed, within a second and then at most every 5 s. The agent keeps it in a file (`WitnessFiles`), and shows it in its hello.
Nothing is written to the switch, and no commit waits. A ledger that lacks such a mark, and finds its seal true, quarantines the switch and skips versions, and three hold the cluster. A release clears the file.

**What we got wrong.** Such a switch was at first distrusted too. A model testing the fix had two of them heard before the rest, and a tenant that no lost commit had touched lost every packet. Their tables are the ledger's, so their links now stay open (`Quarantine.only_told`).

**The tests.** `OldDisksTest.anAgentWhoseSwitchALostCommitLeftAloneShowsItIfAnEdgeMissedIt`, `AgentsHearOfRevocationsTest` for the telling, and `StolenControllerTest` for the file. On real processes, 0.5.0 gave version 2 out twice, and this gave 10,001. A start on current disks raised no alarm.

**The cost.** While commits go on beside a silent edge, each owner sends each agent a message every 5 s, and the agent replaces a small file with no sync. That was not measured at full size.
Old disks from before such a commit now hold the cluster, where they may have cost only a quarantine or two.

## What is left

All agents that were in reach may be silent or have lost their files, the lost history may have ended before its mark was out, or the commit may have made a tenant or changed one with no edge.
A repeated number then has no fix. The mixing of packets has one, which was not built: after every cold start, each tenant could wait until all switches are heard or evicted. That breaks the promise that a commit waits for no switch that it leaves alone.
`OldDisksTest.noVersionIsUsedAgainBesideAWitnessThatMissedIt` is expected to fail.
