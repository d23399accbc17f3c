# A switch that paused twice was isolated

**Found by** seed 1001314 of the simulation, at `dc198ea60`.

**How it showed.** A switch paused for 10 s, ran for a second, and paused again. It was isolated 2.8 s into the second pause (P180), and a version went whose packets it held (P82).

**The cause.** A neighbour asks over a link every 2.4 s, so no question had met the switch awake. Its links had been silent for 12 s, although its agent had said hello in between.

**The fix.** Silent links count against a switch only 12.7 s after its own last hello. A lost carrier counts at once, as before. A dark switch says no hello, so it is isolated as soon as it was.

**The test.** `IsolationTest.aSwitchThatWokeBrieflyMayPauseForTenSecondsAgain`, which failed first. The seed passes with only this change.

## What is left

An agent says hello only after a pause of about 3 s or more. In seed 1017650 at `e4c0e9000` the first pause lasted 2 s, and the switch was isolated 9.6 s into the second, which began half a second later. That was 10-S1.
Silent links now count only once the switch's agent has been silent for 10.3 s as well. The agent of a hung switch ends its streams after 2.4 s, so that makes 12.7 s, as long as the links themselves take.
`IsolationTest.aSwitchThatPausedBrieflyMayPauseForTenSecondsJustAfterwards` failed first. The test beside it had the links reported as silent in the instant in which the agent went, which is this very case, so its agent now goes 9.6 s earlier.

A switch whose agent is down says no hello. If it pauses again and again, and is never awake when a question comes, it can't be told from a dark one.
