# Why agents' upgrades refused commits
<!-- topic: Agents and switches -->

## The problem

At 500 commits a second on 14 machines, [a run](observing-many-hosts.md#the-runs) refused 519 commits with `SWITCH_UNREACHABLE` while agents were
upgraded. Nearly all that were printed were of wide tenants, and yet no switch that we looked at had been without an agent for a second.

## What we found

The old code was run on four cores of a shared machine, with 120 switches, five agent processes replaced at once, and 60 commits a second.
It refused 119 commits. A switch was without an agent for 55 ms at the median and 1.4 s at most. But from the first demotion to the last
new agent's first write there was **no moment in 23.6 s at which every switch had been written to by its present agent**. That run starved the controllers too,
so the causes were told apart in the simulation, and with one switch on one core.

| guess | verdict |
|---|---|
| A wave begins only when all its switches are reachable at once | **True, and enough by itself.** In the simulation, gaps of 300 ms that overlap make wide commits end in refusal on an idle cluster |
| A cold successor takes the role before it has its streams | **It could.** It waited 2 s by the clock. With four processes starting on one busy core, handshakes ran into their limit of 15 s |
| The predecessor's writes undo the successor's reading | It never looped, but all that was written during the reading was read again in the gap |
| The controller waits for the predecessor | It waits for its streams to end. Ending them was code that had never run, and took about 50 ms on the successor's core |
| The successor starves the agent that serves | Not on a switch of its own (see below). With 72 switches and four successors on one core, the median commit took 561 ms while they started |

## Options

| option | outcome |
|---|---|
| Take any switch that was lost less than a second ago for up | Not built. A dead switch would be in more waves, and the right time depends on its CPU |
| Let a wide commit begin once it has seen each switch up at some time | Not built. It begins on switches that are known to be down |
| The old agent announces its successor | Not built. It may be paused, and can't say whether the successor still lives |
| **The successor claims the switch just before it takes the role** | Chosen. It has just read the switch, and its open stream shows that it lives. The message existed already |

From the claim to the hello a switch counts as up. It stops no wave, makes none yield, is not pinned, and counts for its controller's health.
Only the rollouts that owe it a write are woken at the hello, at once. Before, every change woke all rollouts, up to half a second later.
So a wide commit waits for each switch once. The claim grants nothing: the hello is checked as before.

Four smaller changes shorten the gap. The successor waits for its streams for as long as its handshakes get anywhere, counted in turns of
their thread. It reads again what has changed, in rounds, before it takes the role. The demoted agent says so in one report, and closes and exits a second later.
And agents ship with the quick compiler alone, as the lab had run them.

## A busy host

With all that in place, 72 switches and four successors on one core still had 8 commits refused. The agents of a thread take their switches over one at a time,
but after 3 s the next went ahead anyway, in case a switch was frozen. On a busy core all turns then overlapped, and a switch was without an agent for 1.3 s at the
median and 9.3 s at most. Now a turn ends early only if its switch has stopped answering. The same run then refused none, with 90 ms and 1.3 s. Each is one run.

## One core

Both agents and the switch had one core, and the controllers three others, on a shared machine. There were 850 tenants and 20 commits a second. The successor
started from the launcher that ships. Each cell is the range over two to seven upgrades, in ms. No commit was refused in any row.

| | switch, rules | the successor starts in | median commit before; while it starts | from the demotion to the first write | slowest commit across it |
|---|---|---|---|---|---|
| Before | built in, 17,000 | 5,900 to 8,400 | 38 to 39; 37 to 41 | 265 to 293 | 355 to 453 |
| With the claim and the rounds | the same | 6,300 to 7,500 | 29 to 38; 31 to 33 | 202 to 282 | 277 to 348 |
| And the quick compiler | the same | 3,100 to 5,500 | 20 to 26; 19 to 28 | 89 to 152 | 92 to 245 |
| **And the rest** | the same | 4,000 to 4,600 | 21 to 51; 22 to 51 | 70 to 124 | 110 to 249 |
| The same | Open vSwitch, 17,000 | 2,800 to 3,400 | 21 to 23; 25 to 26 | 53 to 56 | 69 to 158 |
| The same | Open vSwitch, 85,000 | 3,800 to 4,300 | 23 to 35; 32 to 34 | 87 to 118 | 125 to 143 |
| The same, at 100 commits a second | Open vSwitch, 17,000 | 3,600 to 3,900 | 38 to 46; 33 to 41 | 73 to 91 | 168 to 234 |

The controllers were still warming up in the first upgrades of each lab, so the gain of the last step is not much more than the noise. What is left of the gap
is mostly the loading of classes.

## Wrong guesses, and what is left

- We expected to need a lower priority for the successor. With `nice -n 10` at 100 commits a second, once, the median while it started was 35 ms, it took 6.6 s to
  start, and the gap was 128 ms. An agent mostly sleeps, so the scheduler already prefers it. And a process can't raise its priority again without a privilege.
  A host whose serving agents need more than their fair share is slower while successors start.
- The simulation's first planted bugs were not caught. Its switches tell a demoted agent only half the time, and one that isn't told keeps its streams.
- **The run on four cores still fails, and worse**: 524 commits were refused at `33efef35`, most for a timeout. The time without an agent fell to 23 ms at
  the median and 328 ms at most. But the median commit already took 1.8 s before the upgrade began, and then the controllers were starved. That build had other changes
  too, among them the fair queue. An upgrade on the controllers' own cores is overload, which none of this cures.
- Agents that are stopped and started in a rolling fashion announce nothing, and can still keep a wide commit from beginning.
