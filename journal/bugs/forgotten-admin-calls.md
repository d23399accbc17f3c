# A repeated administrator's call was made again after 400,000 others
<!-- topic: Bugs -->

**Found by** reading the manual, which stated the bound. Outcomes were forgotten by room alone, so a burst of calls could push out one that was a minute old, and its repeat then took effect again.

| option | result |
|---|---|
| Keep a small marker for each forgotten id | Its two keys are half of an outcome's 160 bytes, and markers would grow for ever |
| Refuse new calls at 64 MiB | That is under five calls a second, all day |
| **Forget none within 25 hours, and refuse new ids above 1 GiB** | Chosen. It is what commits do. Revocations are never refused, since they are how a flood is ended |

It changes what a replay stores, so it begins at level 10. One call forgets at most 64 outcomes, or the first call after a flood would delete millions on the applying thread.
Operators share one room, so one of them can now hold up the others' `cancel --all` for a day. Cancelling single commits still works.

**The tests.** `AdminCallOutcomesTest`. The refusal itself is tested only as far as `isFull`.
