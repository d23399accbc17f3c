# Committing without an edge that lags
<!-- topic: Overload and recovery -->

## The problem

A commit needed every switch that it changed. Among 2,400 switches some are always silent, so with 1% of the leaves dead 24 of 24 wide commits were refused, and so was a network file that only added a deny.
A commit that merely had a silent edge was answered at its deadline, after 10 s. In [the baseline of `cloud`](../runs/cloud-baseline.md), about 850 commits of 61,000 were wrongly refused.

## The choice

An edge stamps its own packets, and one atomic write gives it a version's rules and its stamp. So it needs the new rules early only for packets that other switches send to it.
`Arrivals` finds those by their destination address alone, from the rules of its neighbours and of the switches that send towards it. If none can meet a changed rule, at any stage that it reaches, or leave by a changed attachment,
the commit goes on. The commit record names the edge, and the ledger keeps it as a leftover that *lags*.

The ledger doesn't know what a lagging edge holds. It keeps an invariant instead: *whatever the edge holds treats the committed policy's arrivals as that policy does.* A later commit keeps that true if its change meets no arrival,
and if it sends the edge no new destination. That needs no history, so it works for hours, and after an eviction has given up the edge's versions.

`NeededSwitches` is the one function that says all this. It also passes over an isolated switch, once its neighbours have closed their links.

## Options

| option | result |
|---|---|
| The first trial, of 90 lines: judge each change by itself, and let the commit record clear the leftover | It refused no wide commit, and was unsafe in four ways. Each is now a planted bug: a later commit sends packets to what the edge missed (`rule-01-new-packets-to-a-lagging-edge`), the edge counts as confirmed (`…-is-forgotten`), it was wrong before (`…-wrong-leftover-may-lag`), or it holds an aborted wave (`…-after-an-abort`) |
| Keep the set of entries in which the edge may differ, and judge against that | It would also allow new destinations. It grows with every commit, in the ledger. Not built |
| Judge against the pinned version | An eviction collects it, and an edge that fell silent in mid-commit may hold something else. It is a second way to pass, for an edge that was sent nothing: without it, a deny that stops all packets to that edge could not be undone |
| Count the senders of the old policy as well as the new | That makes an aborted wave harmless, but then a machine can't be removed from a silent edge, which is what operators do first |
| Tell arrivals apart by their ports and sources too | Every edit of a file would then look like new arrivals |
| **The invariant, with pins at the begin** | Chosen |

## What was not obvious

- **An aborted wave of several commits has a floor above the next version.** An edge that holds it drops that version's packets, however alike the rules are. So an edge stops lagging at an abort, and is needed again,
  unless it can't have got the wave. A silent edge is now pinned with the begin record, and gets no write until its pin is widened, so the ledger can tell.
- **A harmless leftover that goes on to lag still depends on its series.** It stays in both sets (`rule-01-lagging-edge-loses-its-series`).
- **A rollback may need the edge that its commit didn't.** A commit that locked everybody out sent nothing to the mute edge, and its rollback then waited for that edge, with the lock-out in force. An independent test found that. A commit with a window now lets an edge lag only if the way back would too.
- **A new attachment always needs its edge.** After an eviction the switch may still admit another tenant there.
- **Beginning to track connections needs the edge,** since it notes the packets that it delivers.
- **A switch that may be a clone, or is misplaced or quarantined, never lags.** It would be safe for the first two, but their refusal tells the operator of a mistake.
- **A wrong guess:** we thought that a mute edge kept its tenant's versions alive for 12 s each, and excused it from drains. The simulation's check of collection objected, and the excuse was needless: a mute switch echoes its neighbours' frames without an agent.
  Only a dark or frozen one brakes the tenant, and isolation excuses that. The trial commits 80 times in 12 s beside a mute edge, and each commit must be answered within 300 ms.

## Slow edges

An edge that answers gets 100 ms, and none if it lags already. If more than one switch in sixteen is unconfirmed, the machines are busy, and nothing is passed over.
The caller still waits for a slow edge, since `IN_FORCE` is strict. What it gains is that the other edges flip, and that the tenant's next commits don't queue.

## Tenants that wait for hours

Each dark leaf leaves hundreds of tenants unfinished. Three things made them costly, all found by reading:

- Every change of any switch had each of them looked at. They now rest until one of their own silent switches changes (`SilentSwitchWaits`).
- The ledger knew only the oldest stamp of all edges, so a new owner had every other edge confirm again. It now also records the oldest stamp of the unpinned edges.
- Every version of a tenant with an evicted switch was drained at once. Beside an isolated switch only the versions that it had pinned are.

## Where this meets other features

| assumption that became false | what holds now | test |
|---|---|---|
| A healthy switch has every live version, so writes name them | Writes to a lagging edge name only the versions that it has confirmed | `LaggingEdgeTest` counts no mismatch and no whole slice |
| A switch that returns is only behind in its stamp | It gets rules and stamp in one write, after a reboot, with saved flows or with its tables intact | The simulation's trial `LAGGING_EDGES` |
| Every leftover that a commit concerns is in the way, so evicting it closes its links | A lagging edge is in the way only of a commit that sends it new packets | The trial evicts a frozen edge |
| The last release takes every commit record to mean that all have confirmed | Only a wave that began at level 11 goes without a switch | `ReleasedLevelTest` |
| A network file changes every edge | Denies, other edges' machines and removals meet no arrival, with pairs or stages, over the underlay or explicit paths | `SilentEdgeTest` |
| An answer of `COMMITTED` promises nothing about packets | `inForceElsewhere` does, unless a switch on the way is in doubt | The simulation, the lab's checker and `audit.load` hold every other edge to it |

The simulation's check of rule 1 had required every switch to show each stamped version exactly. It now allows one difference: at an edge that doesn't stamp that version yet, if every packet that the version really sends there meets the same entries.
It finds those packets by walking them, and shares no code with `Arrivals`.
