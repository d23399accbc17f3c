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

## What is left

A repeated number has no fix. The mixing of packets has one, which is declined for its cost and was not built: after every cold start, each tenant could wait until all switches are heard or evicted.
`OldDisksTest.noVersionIsUsedAgainBesideAWitnessThatMissedIt` is expected to fail.

## A failed attempt: every switch in reach as a witness

An owner that committed beside a silent or pinned edge surveyed all switches in reach, at most every 10 s, and they kept that survey's mark. No commit waited, and in the controllers' cores one dead switch could no longer hide the lost commit.
But seed 27 of the simulation broke `QUIET_HANDOVER`: such a survey came seconds after the last commit, and replaced the mark's entry during the agents' restart. So it was taken out again.
The code is in the commit "Let no single switch or agent vouch for old disks or a thief". Keeping that mark on the agent's disk would write no entry, and was not tried.
