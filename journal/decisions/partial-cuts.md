# Hung switches, and cuts that leave another path
<!-- topic: The protocol -->

## The problem

A review froze a switch under a live agent, and cut single paths. The agent went on sending signs of life, so the switch counted as
reachable: `evict` refused, and commits timed out. A cut between two controllers made a fifth of the commits take 12 s. A cut between one
agent and one controller had 8 and 10 commits of 120 refused, though two controllers reached the switch. None of it healed.

All figures below are of single runs, on three cores of a machine with a load average of 60 to 130.

## A hung switch

The agent ends its streams when its switch or disk gets nowhere, and dials again at once. It says hello only after a round trip to
the switch, so the new streams mean nothing to the controllers until the switch wakes. The controllers needed no change at all.

We did not give OpenFlow requests a deadline, because a paused switch may still carry them out, and giving up the connection means reading all
the tables again. We did not merely hold back the signs of life either: that adds the controllers' 3 s to the agent's own.

A fixed limit would never let a switch be used that takes 4 s for everything, since each hello would be followed by a new cut. So a wait that ends by
itself lengthens the next ones. The limits are reasoned, and no weak hardware was measured.

## A controller that is cut from a switch

We tried two ways, with five switches and 20 commits a second from a client that doesn't hedge. Each cell has 120 commits.

| | relay the stream | move the shards |
|---|---|---|
| One agent is cut from one follower: the slowest commit | 1.9 s | 3.2 s |
| p99 from 6 to 12 s into that cut; before it | 128; 258 ms | 390; 190 ms |
| Shards of each controller meanwhile | 20, 20, 20 | 30, 0, 30 |
| Each controller lacks another switch: the slowest commit | 2.1 s | 10 s, the deadline |
| Refused from 6 to 12 s; committed and not in force | 0; 0 | 20; 33 |

Moving the shards takes three changed lines, and is at `7b0bc34`. But one bad cable then idles a third of the
cluster, and raises the epoch on every switch. And there is no owner to move to when each controller lacks something, which is
the likely case for random faults among 2,400 switches. So we relay.

What to relay was the second choice. Passing single *orders* between the deciding threads would let a write that is held up on the direct
path land after a newer one on the other, under the same epoch, which rule 11 forbids. It would also need its own rule 8, marks and identity checks.
So the *agent* opens a whole new stream through the other controller. The agent's core already ends a controller's old stream when a new one
comes, and the controller already checks every hello. Only the key changed, from the address to the name in the certificate. The relaying
controller's deciding thread is not involved. We did not build the relay of orders.

## Noticing it without false alarms

More signs of life would notice sooner, but streams at rest already [cost most of a core](../runs/many-machines.md) at four times the full size. So they stay at one a second,
and the test is a comparison: one controller is heard, and says that it reaches another that is not. A dead or paused controller is offered by
nobody, so a failover starts no wave of relays. A cut is noticed 0.25 to 2.25 s after it begins, which is slower than we wanted and within the 3 s of the goal.

A controller whose timer is late looks cut too. So one that is asked for a relayed stream first sends a sign of life on the direct one, which gets a head start.

In a lab of 240 switches at 40 commits a second, the leader was cut from 24, as many as 1% of the full size. No commit was refused and no shard moved.
The slowest took 2.8 s, on cores so starved that the slowest with no fault took 3.0 s.
In a second run the 24 agents took up their relays within 1.6 s of each other, and the slowest commit of that fault took 1.2 s. Seven streams were relayed for no cut, all while the lab
was starting, and none during the minute of commits. Just the three hung switches were reported as hung. The full size was not run for this entry.

## Two controllers

The heartbeats say whom each controller hears, so `Routes` is a pure function of the judge's verdict, and adds no way to suspect a failure.
With the followers cut from each other the slowest commit took 1.4 s, and with one peer port cut 0.4 s. No path leads to a controller whose peer port
nobody reaches, though its own heartbeats look well. So hearing nobody became a symptom.

One gap is left. If one of two controllers that are cut from each other comes to lead, the other can't follow the ledger, and loses its shards.
That happened in the second run, and cost 2.5 s.

## Wrong guesses

- We first gave a controller 1.25 s anew whenever its stream ended. A stream that is cut and then given up waited twice, and the
  simulation's seed 283 left a commit unanswered after 3 s. Only an end that the agent itself makes counts now, and that seed passes.
- Relays undo a test that holds one controller's orders on the wire. `ZombieIT` now cuts the other controllers from those agents meanwhile.

## An agent that floods its relayed streams

A relayed stream ends at the peer port, whose three network threads also carry the heartbeats, and it was parsed on them. A second reader sent messages of
3.75 MB, each a map of 380,000 entries, on ten streams of one agent's certificate for 15 s. The three controllers shared one JVM on four cores; one run each.

| the streams | longest silence of a controller | epochs |
|---|---|---|
| direct | 99 ms | 0 |
| relayed, parsed on the network's threads | 509 ms | 4 |
| relayed, parsed on threads of their own | 113 ms | 0 |

So one switch could have a controller's shards taken away. Messages are now asked for one at a time, or those that wait to be parsed would fill the memory.
Such a flood may still delay other agents' streams on the same threads, as it may at the agent port. `RelayTest` also showed that a removed controller's open streams were still believed.

## Asking for relays where nothing was cut

In an overloaded run at full size, with no cut, the three controllers counted 63,000 to 160,000 cancelled streams each, and only 300 to 2,100 that superseded another. So we take most for relays that were
asked for and not needed. The code showed two causes. Signs of life went out in 40 parts with a fixed delay between them, so any work or pause made them late for every agent. And an agent asked again each time.
Now a controller that has fallen behind sends all overdue signs at once, and an agent whose alarm was false is more patient for a while. With five switches and a follower paused
14 times for 0.9 s, that follower ended 38 streams before and 4 after (one run each). It was not measured again at full size.
