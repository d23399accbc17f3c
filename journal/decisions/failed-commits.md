# A failed commit leaves nothing in the way
<!-- topic: The protocol -->

## The problem

It takes about 3 s to notice that a switch is silent. A commit that began on it meanwhile was aborted, and nobody could
know whether the switch had got the prepare. A prepared row serves every later version, so the tenant's next version
might have met the aborted rules there. Rule 2 therefore had every later commit wait for that switch.

On real processes, a switch was frozen and at once sent a commit with a time-out of 500 ms. The tenant's next commit,
which changed another switch, was refused as `TIMED_OUT`, whether or not the agent was frozen too.

## Options

| option | what it costs each commit | what stays open |
|---|---|---|
| A prepared row serves only its own stamp, and is opened after the commit. Stamps are numbered apart from versions | One more write to each changed switch. If collection's write did the opening, it would be free, but the window would last the grace period | A switch that falls silent between its prepare and the opening. A busy tenant is in that window much of the time |
| A prepared row serves a bounded range of stamps, which an abort skips | Nothing, if collection opens the row | An abort skips past the ranges of earlier commits too, so their switches are needed. Ranges use up the 32 bits that the floor compares |
| Ask each switch for an echo before every begin | A round trip, and a message to each changed switch | The time from the echo to the confirmed prepare, which grows with load and with the size of the change |
| **The committed row keeps a range of stamps for itself, and an abort goes on inside it** | **Nothing** | A second failure, before the first switch has returned |

The first two were only reasoned about. They make the *new* row narrow, so something must widen it later. The last makes
the *old* row wide instead, and the stamps simply move past it.

## The choice

A stamp is a version and a *series*. A wave normally begins a new series. The committed version's row, which a prepare
writes anyway, matches the old series and not only that version. So a switch shows the old series its committed slice
in both states, with the prepare and without. After an abort the ledger calls such a leftover *harmless*, and while there is
one, later waves continue the series. Versions stay consecutive, and stay in the low 32 bits of the source address, so the
floor, `probe` and the checker read them as before. There is no new write, row or record.

A wave within a series has nothing to fall back on, so the leftovers that it makes are needed as before. Switches often fall
silent together, and are noticed at different times, so that second failure is not rare. Such a wave therefore asks for the echoes of
the third option (`LivenessCheck`). Only a tenant that has a harmless leftover pays for them.

A restore now keeps rows by stamp and not by version, since a switch with an aborted prepare shows different rules to two stamps
with one version.

## Measured

The simulation's trial `FAILED_COMMITS` silences one to three switches together, fails one to four commits on them, at times
restarts every controller, and then requires commits on other switches to succeed. Seeds 1 to 150 were each made to end with it.

| design | seeds that failed a check |
|---|---|
| Every leftover is needed, as before (`rule-02-no-leftover-is-harmless`) | 129 |
| Series, without the echoes (`rule-02-no-echo-within-a-series`) | 90 |
| Series and echoes | 0 |

The two losers stay in `simulation/planted` under those names. The experiment on real processes now ends with `COMMITTED`.
The cost to ordinary commits was not timed: they send the same messages as before, with one more number in each stamp and older row.

Seeds 1 to 3,000 of the whole simulation made 1,221 commits past a harmless leftover, and broke no promise. Seeds 686, 716 and 2825 failed
`NO_BUSY_LOOP` for another reason: shards were still going back to a returned controller after the cluster had counted as settled.

## What stays open

Three cases still made a leftover needed. [The first has been closed since, and the others have a way out](../bugs/in-the-way-of-other-commits.md).

- A switch that the tenant is new to has no committed row to widen. That matters only if the tenant sends packets there already.
- A second switch can fall silent between its echo and its answer to the prepare.
- The source address has 14 spare bits. A row takes the rest of the series from the version's high bits, so that no series comes
  round again, and a series must therefore end at each multiple of 16,384.

## Wrong guesses

- The first version had no echoes, and only kept a commit from beginning on a switch that was already a harmless leftover. That
  covers a client's retry, but not a second switch of the same rack. The echoes cover both, and replaced it.
- Random faults were expected to find every planted bug. One needed 326 seeds, until the trial lost the answer to a prepare
  within a series on purpose. Another, a needed leftover that becomes harmless at a later wave, was not found in 1,000 seeds.
  `LeftoversTest` has that case, the end of a series at 16,384, and the restore's kept row. The simulation's versions never get that high.
  Run once with a series made to end at every fourth version, 11 of 400 seeds had the refusals that must follow, and none broke another check.
