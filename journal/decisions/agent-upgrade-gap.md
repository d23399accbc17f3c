# The gap in an agent upgrade
<!-- topic: Agents and switches -->

## The problem

Between the old agent's demotion and the new one's first write, nobody serves the switch. In `release` every agent is
upgraded while some commits touch 500 switches, so such commits keep meeting a gap, and its length bounds their p99 from
below. The new agent is a cold JVM, and may trust nothing that it read before it became master.

## What was tried

`UpgradeGap`, among the agent's tests, upgrades one process of 48 agents four times. Each built-in switch has 17,000
rules of 1,700 tenants and takes 5 writes a second. The gap runs from the demotion until the stand-in controller has an
answer to a survey and then a write. A real controller adds a ledger read. The machine was shared, at a load of 20 to 35
on 32 cores. Figures are in ms, as the range over the four upgrades.

| takeover | compilers | median | worst of 48 |
|---|---|---|---|
| Plain: become master, then read everything (commit `b859c6e`) | C1 | 165 to 175 | 221 to 258 |
| Read first, then check what changed | both | 25 to 29 | 108 to 160 |
| The same, with a rehearsal and 10 ms between switches | both | 11 to 16 | 67 to 75 |
| **The same** (the second of two runs) | C1 | 15 to 22 | 40 to 81 |

The plain variant had the rehearsal and the spacing too. The first run with C1 only, and a larger heap, gave 12 to 15
and 26 to 43. An upgrade of all 48 took about 4 s in every variant: the reading isn't made cheaper, only moved.

## The choice

1. **Connect first.** The streams to the controllers are up, and silent, before the takeover begins.
2. **Read first.** The tables are read while the old agent still writes. Every write changes a version row or a stamp,
   because a row's cookie has 32 bits of its slice's digest. So the new master dumps only those two tables, an eighth
   of the entries here, and reads again the thirty-seconds of the switch in which they differ. A slice that was read in
   the middle of a write looks damaged, and is read again too.
3. **One switch at a time** on each thread, so that no switch waits for the others' reading.
4. **Rehearse.** The guess was that the reading would have warmed the JVM. It warms the wrong code: the witness log
   showed the first switches waiting 100 ms between hello and their first write. Now the process first commits to an
   imaginary switch.

The order that makes a takeover safe is unchanged: store a generation, become master, read the epoch, check the tables,
say hello. `TakeoverTest` lets the old agent write between any two steps of the new one.

## It needs spare cores

The gap is about ten round trips between threads and processes, and each waits for a core. With the machine at a load
of 100 to 150, the same benchmark gave medians of 45 to 136 ms and a worst of 387.

Since the table was taken, the streams have moved to a thread of their own: replacing a slice of 200,000 rules had
silenced an agent for so long that the controllers hung up. That adds two hops to each order. At a load near 100 the
medians were 68 to 71 ms with it and 45 to 80 without, so its cost was lost in the noise, and is not known for a quiet
machine.

## Not tried

One entry with a digest of the whole switch would replace the dump of rows and stamps by a single read, at the price of
one more flow-mod in every bundle.
