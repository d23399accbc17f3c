# A refill of many switches stopped commits (FS1, ST2)
<!-- topic: Bugs -->

**Found by** testers: FS1 in a drill at full size on separate machines, and ST2 with a profile of one controller.

**How it showed.** After a whole site's loss of power, 2,400 blank switches took 220 s to get their 40 million rules. For two minutes of that, seven commits were answered.
Alarms told the operator to bring back switches that were connected and being refilled. With 60 blank switches, commits of tenants on other switches took up to 14 s.

**Cause.** Repairs had a rate and no window, and were begun even while no write could leave or count. So nearly every tenant had a rollout, and each piece of news advanced all of them in one flush.
Every slice read its whole tenant from the store, on the deciding thread, and after a loss of power from a cold disk. `SuspectSlices.firm` went through every wrong slice ten times a second.

**Fix.** [A window, one order of tenants, and no rollout for a missing slice](../decisions/refill-in-a-window.md). The alarm waits while a switch answers its refill.

Repairs also counted among the rounds of writes by which controllers compare each other, because `SliceWriter` asked whether a write was a repair just after it had cleared that mark. That was found by reading, and has no test of its own.

**Tests.** `MassRefillTest` counts the writes, messages, reads and advances of a fabric of 100 switches and 2,000 tenants. Its cases for the window, the order, the reads of one switch, the alarm and the news were seen to fail on 0.10.0.
`ColdDiskTest` fails without the reading at a start. `RebuildTest` now names the rate of 500,000 that its limits were written for, since the default has changed.

**Cost.** The decision has it. No format changes.
