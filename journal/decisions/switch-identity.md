# Telling a switch from a wrong bridge, a spare and a clone
<!-- topic: Agents and switches -->

## The problem

A review started leaf-1's agent with leaf-2's address. It demoted leaf-2's agent, wrote leaf-1's rules there, and one tenant's packets reached
another. It also ran an uncabled spare with leaf-1's certificate: after 214 of 300 answers `IN_FORCE`, a denied packet was still delivered.
Nothing tied an id to hardware, and a second hello silently won. [How it works now](../../docs/fabric.md) is documented elsewhere.

## Options

Only the chosen one was built. The others fail by argument, not by a measurement.

| option | why not |
|---|---|
| Only bind the datapath id | A cloned machine has the same one. So did the review's spare, since the built-in switch derived its id from its name alone |
| Only write the name into the tables | A spare's tables are blank, and so are those of a wrong bridge that has just rebooted |
| The first stream wins at each controller | A rebooted switch would wait for its old stream's timeout, and two controllers could each believe another switch |
| A lease in the ledger for each agent | A record for every upgrade, and a wait for its expiry after every reboot |
| Ask a controller before every takeover | An agent that restarts during a partition would not mend its switch. So the data folder names the cluster, and a match needs no asking |
| Refuse a bridge of Open vSwitch that has no fixed datapath id | Every existing set-up would stop. The agent fixes the present id itself |
| **Bind the datapath id and a random instance, and let a new instance in only if the old one answers nowhere** | Chosen |

The ledger is the one judge, so controllers that reach different claimants agree. An upgrade finds the same instance in the tables, and costs no
record. An open stream proves nothing, so "alive" means a round trip to the switch. The newcomer must answer one too, after the holder has, because
a paused agent's claim can be older than a reboot.

When two instances have both served, neither is believed. Preferring the older is right for a clone that slipped in, and wrong for a retired
switch that comes back, and a wrong guess makes `IN_FORCE` false for good.

## What was measured

All on four cores of a shared machine, once each.

| trial | result |
|---|---|
| The review's spare | 0 of 295 answers false |
| A second Open vSwitch with the same datapath id, before and after the original's agent was down for 4 s | Turned away throughout. 0 of 60 answers false |
| The same clone, started while the original's agent was down | Admitted, and 3 of 3 answers false. When the original returned, neither was written to |
| Empty tables and disk, with the old agent frozen and its streams open | Admitted in 1.27 s, and forwarding 3.5 s after the new agent was started. With a controller dead too: 1.27 s and 2.8 s |
| 2,400 first bindings at once, on a stepped clock | At most one record from each controller (`IdentityTest`) |

The third row is a real limit. Nothing that the clone reports differs from a reboot, and a reboot must not need an operator. Only a check of
the cabling can close it. The address that an agent connects from would often tell, but it would lock out a switch that reboots to a new one.

The review's script for the spare waits for the word `serving` in the spare's witness file, and gets past that only because the line `not-serving`
contains it. The spare never serves. What the script does afterwards is the same attack.

## What admission costs a reboot

A spine was killed with its agent and its disk emptied, under 20 commits a second or fewer. These are the seconds from starting both again until a
packet crossed it, with built-in switches, on four cores of a busy machine.

| | at first | now |
|---|---|---|
| Nothing else wrong | 2.6 | 2.4 |
| The old agent's streams left open | 3.5 | 3.4 |
| One controller dead | 2.5 | 1.9 |
| One controller paused, each of the three in turn | 3.7 to 4.0 | 2.0 to 2.3 |
| One paused, and the streams left open, twice | 3.8, 4.0 | 2.6, 2.9 |

- A new agent waited 2 s for a paused controller, which keeps an upgrade's gap short. It no longer does if its switch has had no master since it started.
- An admitted agent is no master yet, so the stream that the reboot had left open found no holder, and won the binding back. Now it is closed when it
  loses the binding. `IdentityTest` shows this; the table's second row is within the noise.

Two reboots in a row, old agents that wake, flushes or a reboot during an upgrade, and all of that with the controllers paused, left no switch turned away.
On Open vSwitch a flush stood in for the reboot, and saved flows with an older identity entry were restored too. In the first of six trials with the
controllers paused, the check 3 s after they woke failed: a commit was only `COMMITTED`, or an alarm showed for a moment. Its logs were lost, and the cause is not known.

## Wrong guesses

- Replacing hardware at first closed the switch's links until it was reconciled, to be safe. The simulation's seed 225 failed: the new switch had its
  rules, and its packets were dropped for 0.3 s more. Blank hardware holds nothing stale, so now only the end of a dispute closes the links.
- A stream that waited for its binding and was then let in again broke the switchboard, which had assumed one life for each stream. The
  simulation found that too.

## Revoking certificates

The list is checked where a connection is accepted, and not for each call, so one piece of code covers the ports for agents, peers and the ledger,
and a revoked holder can't use up the connections of its successor. The trust manager alone would not do: it doesn't see a resumed session, and
can't end an open one. A file of revoked certificates on each controller was not chosen, because one controller can be forgotten.
