# A switch that returns blank has its links opened before its refill
<!-- topic: Agents and switches -->

## The problem

A full-size `cloud` day dropped 11,107 probes at [rebooted leaves that returned late](../bugs/late-returns.md). An isolated switch returned only when all its digests were right and it was no tenant's leftover.
So every tenant on it waited for the slowest one's writes and records, at the slowest controller, while new commits kept making it a leftover again.

We reproduced that on a stepped clock. Twenty tenants on an isolated edge took four commits a second, and each event reached each controller late by a fixed lag. The edge then came back blank.

| lag, ms | its link opens, at level 11 | at level 12 | it has all slices, at level 11 | at level 12 | so it forwards after |
|---|---|---|---|---|---|
| 1 | 98 ms | 16 ms | 16 ms | 26 ms | 26 ms, against 98 |
| 100 | 1.9 s | 0.7 s | 0.8 s | 0.8 s | 0.8 s, against 1.9 |
| 300 | 6.9 s | 2.1 s | 2.4 s | 2.4 s | 2.4 s, against 6.9 |
| 1,000 | 12.5 s | 6.4 s | 7.4 s | 7.4 s | 7.4 s, against 12.5 |

The rules were there after eight passes through an inbox. The other 5 to 15 passes only proved that to the ledger.

## The choice

Links are closed so that no packet meets stale rules. A blank switch has none, and one that reboots without being isolated is refilled with its links open. So from level 12:

1. The record that binds another instance to an isolated switch marks it *unwritten*. No controller sends it a slice, and commits go on without it. Its refill is prepared meanwhile.
2. A survey finds all its digests zero, and a link answers its agent. One record then opens its links, whatever commits it has missed. The ledger already ignores a commit record that goes on without a switch which has returned.
3. It stays in the stage `REFILLING` until a survey finds it right. No packet waits for that.

If it isn't blank, or flaps, or no link answers it, the mark is taken off after 3 s, and it returns the old way.

| other option (reasoned) | why not |
|---|---|
| Open the links in the record that binds it | A clone is blank too. The links would open to the original, which is still cabled and has its old rules |
| Write to it at once, and have commits wait for it from its binding | Those commits would wait for its hello and its placing too, and for ever beside a clone |
| Forget the isolation when the links open | Its agent must still be told which attachments were added while it was away, or Open vSwitch keeps those ports closed |
| Skip the question whether its former instance lives | That saves two of the eight passes, and lets a clone displace a switch that only another controller hears |

**A wrong guess.** A tenant that is being collected puts off recording confirmations for a grace period, and we took that for 12 s. It is 0.5 s, so that was left alone.

**The cost.** A commit that changes the switch during its refill waits for its write there, as it does after any unplanned reboot. Before, it did so only in the stage `RETURNING`.

**On real processes it was not measured well.** One run of `cloud` had 48 switches, 70 commits a second and six planned reboots, with the controllers on two of four cores that other work shared.
Commits took 33 s at the median, and 1,930 probes were dropped. From reaching its switch to serving, which this change doesn't touch, one agent took 5.2 s. A run of the build before, on starved cores too, had a leaf still out 48 s after its claim. The two runs differ too much to be compared.

A later full-size `cloud` day dropped no probe. It also had [the lines for new calls](new-calls-wait-apart.md) and another garbage collector, so it doesn't show what this change gains by itself.
On Open vSwitch, seed 91021 of `audit.load` passed with two dark switches and six handovers.

## Where it meets other features

| assumption that it makes false | what holds now | test |
|---|---|---|
| An isolated switch that answers is written to | Not while it is unwritten. A commit passes it at once, and not after 100 ms | `BlankReturnTest`, and the planted bug `rule-01-blank-switch-is-written-to` |
| A survey that finds slices missing comes after the writes that were asked for | The survey that opens the links goes first, so the refill passes over its findings | `BlankReturnTest` |
| A switch that the ledger lists as isolated has closed links | Not in `REFILLING`. It can go dark again or be taken out, and a flap counts | `BlankReturnTest` |
| A spine whose links are open is a way | `switch isolate` of the other spine is refused until the refill has ended | `BlankReturnTest` |
| Attachments that were added meanwhile are told with the refill | They still are | `BlankReturnTest`, `IsolationMeetsOthersIT` |
| A switch that a restore has left out is compared before its links open | It still is, since one that may hold a lost history is never unwritten | By reading |

## What is left

Eight passes remain, and a ninth for an agent's claim: the hello, the question about the former instance and its answer, the binding, a read of the ledger, the survey, the return, and the widening of pins.
So the 5 s are missed when one pass takes over half a second.
Routes of the underlay take six passes more, since they are planned only once the neighbours have confirmed their links. At a lag of 300 ms the edge had them after 4.2 s, against 9.0 s.
A switch that returns with its tables, which no reboot does, still takes the old way: 5.7 s at a lag of 300 ms.
