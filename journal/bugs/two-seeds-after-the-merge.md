# Two seeds that failed once the fixes of 0.3.0 met

Each fix had passed some hundreds of seeds by itself. Together, at about `54c17be4`, they failed 2 of the first 3,000.

**Seed 1138: an agent refused its own switch.** A stranger flushed the tables, a write of link entries that was already on its way landed in them, and the agent died and lost its disk.
Its successor found three entries and none that it took for an agent's signature, so it took the bridge for somebody else's and exited. Links that start closed write their entries by
themselves, which no write did before. The entries that prove a link now count as a signature. No other program matches that frame type at those priorities.

**Seed 437: the simulation was wrong.** It sends another change under a used request id up to 2 s after the first. Here the first had never been recorded, so the second rightly committed, in the
middle of a last trial which demands that nothing is written. Such a straggler is now left out once the last trial has begun, and only if its id has no outcome. The check is unchanged.

A planted bug had seemed to be caught by seed 437, which failed with or without it. `simulate planted` doesn't run a seed without the bug, so it is only as good as the plain run beside it.

That had hidden more. Three other bugs had been "caught" by seeds 569, 573 and 697, through a check that was wrong for every build. Once it was mended, two of them were truly caught, at seeds 941 and 930.
`clock-believed-without-a-majority` was not: a whole check was stopped after it had run for 30 minutes, an estimated 2,500 of its 3,000 seeds. It used to be caught at seed 89. The likely reason is that a
deadline which comes early now gives a 503 where it gave a refusal, and `TimeWatch` looks only at recorded outcomes. The bug is now planted under `WrongClockTest`, which catches it at once. **That is looser:** the
simulation no longer shows that it would notice such a clock. `TimeWatch` should judge those 503s too, and the bug should then go back.

A second reading, by a model that wrote neither change, agreed that moving the clock bug is looser. It also found that the change for seed 437 leaves out more than stragglers: the last trial
`OUTRUN_COLLECTION` reuses request ids itself, and those reuses are now dropped too while the first request has no outcome. That race is still run during the storm. The cure is to drop only
reuses that were scheduled before the last trial began. Both are mended since, and the guess about the clock was wrong:

| the simulation, with `--finale HEALTH` | seeds of 100 that catch the wrong clock |
|---|---|
| `TimeWatch` also judges 503s which say that the deadline has passed | 0 |
| And a controller restarts with a wrong clock during a confirm window | 12, the first at seed 9 |

A request's deadline is on its owner's stopwatch, so no wall clock can make its 503 early. The agreed time ends only an inherited wave, which is begun again, and an inherited confirm window.
So the judge was not blind: the storm had stopped reaching that window. The last trial now steers there, and the bug is planted in the simulation again. The check of 503s stays.
