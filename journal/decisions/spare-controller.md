# A spare takes the place of a dead voter
<!-- topic: The ledger -->

The order of the steps [has since changed](spare-without-weakness.md).

## The problem

With one voter of three dead, the cluster works and can lose no more. Replacing it took a person and three commands, and until then a reboot of another machine [stopped commits](../bugs/reboot-beside-a-dead-voter.md).

## The order of the steps

The voters are `c1`, `c2` and the dead `c3`, and `c4` is the spare. All of this is reasoned, and only the choice was built.

| option | if the spare dies in the middle | |
|---|---|---|
| Promote, then remove, as the manual has a person do it | Two of four voters are left. **The cluster has stopped, though it ran before** | No |
| One joint change of both | Nothing is lost | Ratis can't start a leader while a member is a listener before a change and a voter after it, so the spare must leave the list first anyway. The start gate has only been tested with changes of one member |
| **Remove, then promote** | Two voters of two are left, and both were needed before | Chosen. Each step is one that operators already make, with the same refusals |

Its cost is that a `c3` which comes back in those seconds can't help.

## Where the plan is kept

A promotion takes the listener out of the list and then adds the voter. A leader that stops in between leaves a spare that is no member, and two voters who look complete.

| option | |
|---|---|
| A flag on the spare, which promotes itself | It needs no format. But a spare that restarts in the middle can't tell a vacancy from a cluster that was made smaller on purpose, and `status` can't name a spare that is down |
| Every listener is a spare | Listeners at another site would become voters after an upgrade, unasked |
| **Settings in the ledger** | Chosen: one for each spare, and one for the vacancy from before the removal until after the promotion. `SparePlan` works the next step out from them and the list of members, so a new leader needs no memory |

Settings are written without a comparison, so a deposed leader can write a stale one. That is harmless, because a leader removes a voter only if its own stopwatch agrees, and takes no step for another.
A vacancy's key has its leader's term, so that a late deletion misses a later one. A spare's setting is void once an operator has removed that name.

## Who counts as dead

Every controller counts the half seconds in which it knows a leader, and neither it nor any controller that it hears gets the voter's heartbeats. So a pause, a cut or an outage of the judge counts against nobody, and an election begins nothing again.
The leader also calls the roll before each step, since a controller that is starting sends no heartbeats. One that answers and never gets through its gate is therefore not replaced. It has its alert.

## Where it meets the rest

| assumption that a spare makes false | what holds now | tested by |
|---|---|---|
| Members change only when an operator is present to stop the old one | It may come back with its old disk and list. It waits at its gate, and has no vote | `MembersIT`, with another voter dead, so that the spare's vote is needed |
| Whoever began a change of members asks again if it is broken off | The next leader finishes it | `SpareTest`, with every controller restarted while the spare is no member |
| A change of members leaves a mark on the switches, against old disks | The leader leaves it after the removal, and again before it closes the vacancy | `SpareTest` |
| A held ledger is left as it is | No step is taken while the cluster is held or unproven | `SpareTest`, with an operator's hold |
| Every change has an audit entry | The leader writes one after each of the two. It is lost if that leader dies just then | `MembersIT` |
| A new alarm stops an upgrade | The alarm of a voter that is down comes only after a minute | Not tested |

In a lab with hubs and a wait of 8 s, all three founders and the first spare were replaced in turn, beside 582 commits of which none was refused, lost or made twice. The first to go was the leader, which was paused, and which stopped by itself when it woke.
In the next two replacements the leader was killed just after the removal, and in the last one the spare. Each was finished once that controller was back.

The simulation has a stand-in for Raft, so of all this it runs only what a change of members does to shards.
