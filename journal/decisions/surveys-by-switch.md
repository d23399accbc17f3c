# An edit of the fabric is news only for the switches that it concerns
<!-- topic: Agents and switches -->

## The problem

The ledger had one survey revision. Changing one switch's capacity among 1,200 caused 3,600 surveys, and each agent then read its fixtures back.
Worse, any rise made all answers to earlier surveys worthless, so a slow switch never became ready while others came and went. Automatic isolation makes that the usual state of a fabric.

## Options

| | |
|---|---|
| A revision for each switch in `SwitchesReady` too | Not needed. The record is fenced by the administrative revision, so its author can check each answer and name the newest |
| One stored counter, and each switch's last rise only in memory | Tried. Surveys then carry the counter, so the agent had to pass over a higher revision with the same content. But that is how it is told to keep a mark, as after a revocation |
| **One counter, and stored for each switch the last rise that concerned it** | Surveys carry that. Agents and records don't change, and a takeover still rewrites nothing |

A restore skips a million past the highest revision that it hears. That now also covers the rises which concerned only silent switches.

## What else relied on surveying all

After an [unproven start](../../docs/ledger.md#a-start-without-proofs-is-held), old disks wait only for the switches that they trusted. Commits that only a new or returned switch has seen would be lost unnoticed, so every switch used to get a newer mark then.
One sealed mark refutes old disks, so 16 *witnesses* from all over the fabric now get it, beside the neighbours. The others get it with their next write.
That relaxes a rule, so all of this begins at format level 11.

An edit of a silent switch alone leaves a mark nowhere until the next write, just like an eviction.

## Checks

The simulation compares every switch's survey before and after each administrative record (`SurveyWatch`), and catches the planted bug `neighbours-not-told-of-distrust`. `ConcernedSwitchesTest` counts the surveys in a ring of 100.

In a lab of 480 switches, changing one capacity was followed by 3 surveys, one from each controller.

## What an idle switch costs

That lab had 15 links for each switch. Each took 340 µs of CPU a second in its agent's process, and 140 in the built-in switch's, not counting the compilers.
We profiled both for something to take out, and found nothing above a seventh. It is many small wake-ups, for signs of life and the links' questions. 24,000 such switches would keep about 12 cores busy.
