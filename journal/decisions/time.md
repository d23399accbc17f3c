# No one clock decides
<!-- topic: The ledger -->

## The problem

A review started one controller of three with its clock 26 hours ahead. Its first record trimmed every request id, so a retry committed
twice and a refused request took effect. With one hour ahead, 8 of 30 confirm windows ended at once and 8 of 30 did not end. The
wall clock was read once, at the start, so mending it changed nothing.

## Options

| option | what became of it |
|---|---|
| Each record's wall clock trims | What there was. It stays as the planted bug `clock-trims-request-ids`, which 7 seeds of 1,000 caught |
| The wall clock, read afresh, carries deadlines across a handover | The planted bug `clock-believed-without-a-majority`: 16 seeds of 1,000 saw something end early |
| Give an outlier no shards, and trust the rest | Not built. A clock is wrong before it is found out, and in a cluster of one or two it never is |
| The ledger's time follows the records, by a bounded step | Not built. A busy cluster writes a thousand steps a second, and a bound on each bounds nothing |
| The majority's time for everything | Not built. After three days off it jumps, and ids stamped before the clocks were compared expire at once |
| **Three kinds of time** (`60d9c5c`) | Chosen. [The ledger's page](../../docs/ledger.md#time) describes them |

Request ids must not go early, and may go late, so they expire by ticks that two controllers have each timed. Deadlines should be exact
across a handover, so they use the majority's time, kept as a range and always rounded towards late. Comparing clocks for shards is then
only hygiene, which is why 10 s is tolerated and why a wrong clock is still preferred to no owner.

The price is that an idle controller appends a record every 10 s. The simulation's check that an idle cluster appends nothing now
allows one tick from each controller.

## Measured

On a shared machine, three controllers took 4,951 request ids, each sent at once with two different changes. Meanwhile c2, at first the
leader, had its clock stepped 26 hours ahead and later 26 hours back; each time c1 was killed, and c2 was restarted with its clock still wrong.
Every id made one version, and its other change got `REQUEST_ID_REUSED`. c2 lost its shards 0.1 to 0.2 s after a step, and had them
back 1.1 to 1.2 s after the mend. Of 288 confirm windows of 4 s none ended early, and the latest was seen ended 1 s after its time.

## Wrong guesses

- The first form of `NOTHING_ENDS_EARLY` kept one window for each tenant. Seed 149 failed it, with the refused rollback of version 9
  held against the window of version 10. It now keeps one for each version.
- Certificates were dated back an hour, so a clock that is a day behind would have found new ones not yet valid. They are now dated back a week.
- `clock-trims-request-ids` was caught only when a client happened to ask for a forgotten id. `NOTHING_ENDS_EARLY` now looks after every record,
  yet only 5 seeds of 600 catch it: a record carries the agreed time, so a wrong clock reaches the ledger only while there is none.
