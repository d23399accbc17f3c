# `IN_FORCE` was said while a switch was in doubt (K9)

**Found by** the review of `9aeba45`.

## A switch that is known to be wrong

**How it showed.** Commits that left a spine alone were `IN_FORCE` while it lacked one of the tenant's denies, though its agent had reported drift.

**The cause.** A rollout asked only the switches that it wrote to. And an agent reported drift only once it had mended it.

**The fix.** The agent reports as soon as its monitor tells it. `Doubts` keeps the signs: a report of drift, a shard whose digest differs, a slice that is listed wrong, and a write that found
another slice than it expected. While one concerns a tenant, no version of it becomes in force or collected. The rollout writes the slice to that switch at once, ahead of the repairs, and the confirmation ends the doubt.

Digests also differ while a write is on its way. So a switch that falls silent is waited for only after a report of drift or with a slice that is known to be wrong. One that is merely silent is not.

**The cost.** A write to each switch in doubt. A tenant's commits stay `COMMITTED` while such a switch is silent, until it returns or the tenant leaves it.

## An edge that was removed

**How it showed.** A host was revoked on an edge whose agent was down. The edge was evicted and removed while the spine's agent was down too. The revocation was `COLLECTED`, and the host still got in.

**The cause.** A tenant forgot a switch as it left the fabric, and its links close only when the neighbours hear of that.

**The fix,** from format level 5. The ledger notes each switch that has lost a link, until it has answered a survey. A tenant whose pinned edge is removed waits for those of them that hold its rules, and names them as pending.
Refusing the removal would not do: only the removal closes the links.

**The tests.** `SwitchInDoubtTest`, `RemovedEdgeTest`, and `ForeignWriteTest.theControllersHearOfAForeignWriteBeforeItIsMended`. None of 600 ordinary seeds caught the planted `in-force-beside-a-removed-edge`,
so the trial `DEAD_SWITCH` now aims at it. The simulation has no check of the first half: it still excuses a corrupted slice until it is mended.

## What can't be fixed

- **A write that no controller has heard of.** Take two runs in which an unchanged switch's agent is down, and in one of them a stranger deletes a rule. The controllers get the same messages in both, so they answer alike.
  To wait in both would break the promise that an unchanged switch is not waited for. With a live agent the same goes for a report that is on its way, and no answer can speak for a write that comes after it.
  So the review's script still fails, before and after: 9 and 8 of 40 answers were followed by a denied packet under a stranger who deletes without pause, and 5 of 5 with the agent down. `KnownInForceBugsTest` has the latter.
  Waiting was tried later, by making every silent switch with a slice pending. That test then passed, and six of `SwitchInDoubtTest` failed, in which a silent switch that is right or evicted must hold nothing up.
  It was built again and run on real processes, with the agent of a sound spine dead. A commit that changed only a leaf stayed `COMMITTED`, pending that spine, where it is now `IN_FORCE`.
  That breaks the promise that a commit doesn't wait for a switch that it leaves alone, and by the two runs above every such fix must. It is not even whole: a spine of the underlay has no slice, so every commit would have to wait for every spine's agent.
  For a later write no wait helps, since `IN_FORCE` speaks of all later packets.
- **Keeping other writers out** would make the second run impossible, and was tried on Open vSwitch 3.1. A role binds only its own connection. A `flow_limit` of 0 stops no deletion. Moving the bridge's socket away stops `ovs-ofctl`, also for reading,
  but one change of the fail mode in the database still empties every table.
- **What was recorded stands.** A version that was in force before the sign came [is not taken back](in-force-recorded-first.md).
- **Traffic between a removed switch's own ports** passes no other switch.

The signs were at first only in memory, and [are now recorded](wrong-switch-forgotten.md).

**A second reader** ran the drills `drift` and `removal`, of which only the write with no agent failed, and found [a hole for an edge that is replaced](replaced-edge.md).
Reading found no way for a doubt to outlast the switch's return, and after 54 faults every tenant came to rest.
