# A commit's warnings held its answer for five seconds
<!-- topic: Bugs -->

**Found by** [the load audit](../runs/load-audit-of-0.9.0.md), in seed 91003. A rollback with a `timeoutMs` of 500 was in force after 458 ms, and was answered after 5.5 s (P21).

The controller that takes a network file, an edit or a rollback adds the version's warnings to the owner's answer. If its replica lacks that version, it first catches up, with the 5 s that any read gets.
A controller that is cut from the leader, and still reaches the owner, waited for all of them. It now waits until the call's deadline and a quarter of a second more, and then leaves the warnings out, as it did after the 5 s.

Twelve callers rolled back with a `timeoutMs` of 500, at all three controllers of a lab, through two cuts of 6 s between the leader and a follower.

| build | calls | over 1 s | slowest |
|---|---|---|---|
| Before | 3,565 | 4 | 5.52 s |
| After | 4,499 | 0 | 0.81 s |

No test of the check holds this, since it would have to assert on speed. The audit's finding `answered-late` does.
