# Commits wait while Open vSwitch restarts under them
<!-- topic: Agents and switches -->

## The problem

During `hitless-restart-ovs` the kernel forwards only by its cached flows, and each of those serves one stamp. A commit that left the switch alone did not wait for it, so the other edges flipped, and the switch dropped all of that tenant's packets until the restart ended.
The manual told operators to hold commits back.

## The options

All are reasoned.

| option | verdict |
|---|---|
| Take the stamp out of the cache's keys meanwhile | A packet could then meet two versions |
| Let every commit wait for each silent switch that its tenant crosses | Every dead agent would hold up commits that don't need it |
| Have the command call the operators' API | A switch has no token for that |
| **The agent announces the restart** | Chosen |

## The choice

The command sets the bridge's `external_ids:hitless-restart`, waits two seconds, and removes the key at its end. The agent passes that on in its report of the links, which controllers of 0.6.0 ignore, so no format level is needed.
Each controller keeps the word after the stream has ended (`AnnouncedRestarts`). A commit whose result has rules on the switch doesn't begin, and one that has begun is not committed. It waits, or is refused with the reason.
If the switch has no tenant's rules and some route can't go around it, that holds for every tenant that uses the underlay.

The key names the second at which it ends, and a controller gives up after two minutes too. So a command that is killed, or a switch that never returns, holds nobody up for longer. A tenant can always be moved off the switch.

`WrongLinkTest` has the controller's half, `OpenVswitchCableTest` the agent's, and `audit.kernel` sees the key come and go. No test loses a packet without the fix, since the guest's switches share one daemon.

## The controllers' word

Two seconds were a guess. A flip that came later than that after its commit record, as at a slow edge, fell into the restart.

| option (reasoned) | verdict |
|---|---|
| Wait longer | Still a guess, and every restart pays for it |
| Record the announcement in the ledger | It would also reach a controller that starts meanwhile, but says nothing of flips that are under way |
| **Each controller tells the agent when it holds commits and has no such flip left** | Chosen, from format level 11 |

The word (`CommitsHeld`) names the announcement, the epoch and all owners of shards. The agent needs it from every owner in one epoch (`RestartPermit`), since a shard can take an unfinished flip to a controller that has already spoken.
It then sets `external_ids:hitless-commits-held`, for which the command waits. With no word in 30 s the command refuses, before it has stopped anything. Below level 11 the agent sets the key unasked.

Two more holes came to light. A switch with no links sent no report of its links, so it announced nothing. And a second announcement did not renew the first one's two minutes.

`WrongLinkTest.theOwnerLetsARestartBeginOnlyAfterTheLastFlip` and the test after it have the controller's part, `RestartPermitTest` the agent's, and `RestartScriptTest.nothingIsStoppedUntilTheControllersHoldCommits` runs the command against a real agent.

## A controller that starts, and an edge that returns

The agent has no stream while its daemon is away, so a controller that started then had not heard of the restart, and committed. And an edge that had missed a commit was flipped as soon as it returned.

| option (reasoned) | verdict |
|---|---|
| Controllers tell each other, beside their clocks | It is lost when all of them restart, as the only one of a small cluster does |
| The agent keeps its streams without a switch | A controller can get shards before that agent has dialled it |
| **A setting in the ledger** (`RestartNotes`) | Chosen. It takes two records for each restart, and no new kind of record |

No controller gives its word before the ledger has the note. An owner of shards deletes the note when the agent says that the restart is over, or after two minutes.

Once the restart may have begun, `SliceWriter.awaitsRestart` holds back the write to an edge that may stamp an older version. That edge keeps its old rules for up to two minutes longer, and the version is not said to be in force there.
An edge that has lost its tables, or is isolated, is written at once, since it has no packets to lose. So is each edge of a commit that takes the tenant off the restarting switch.

`WrongLinkTest.controllersThatStartDuringARestartHoldCommitsToo` and both cases of the test after it failed before the fix.

## What is left

- A switch that has tenants' rules and also lies on other tenants' routes, as in a ring, holds up only the former.
