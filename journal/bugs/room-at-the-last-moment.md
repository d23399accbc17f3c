# Sound switches were blamed when room came at the last moment

**Found by** the simulation, at seed 9032133.

**How it showed.** In a run without faults, a rollback with 10 s was refused as `TIMED_OUT`: "the deadline passed while waiting for s3, s6, s8". Nothing was lost, and the refusal had no effect.

**The cause.** The commit had been held for rows in small tables of versions for all of its time. Collection freed them 2 ms before its deadline, and it was begun. A wave that runs out of time
names the switches that haven't confirmed it, though these had not even been written to. Had the room come 2 ms later, the answer would have been `TABLE_FULL`, with the switch that was full.

**The fix.** A request remembers the room that it still lacked in its last 250 ms, or in its last quarter if that is shorter. If its wave then runs out of time, and no switch that it waits for
is down or declining, it is refused for that room. An automatic rollback is left as it was, since `TABLE_FULL` can end it for good.

**Turned down,** by reasoning: not beginning a commit so late. Most waves need a few milliseconds, so that would refuse commits that succeed today.

**The tests.** `LateRoomTest.aCommitWhoseRoomComesAtTheLastMomentIsRefusedForTheRoom` fails without the fix. The other two cases guard that a late commit can still succeed, and that a slow switch is still named.

**The cost.** A switch that is slow in just those last 250 ms is not named.

## What is left

Only the reason is mended: the seed's commit is still refused. Its tenant's other commits kept taking the rows that it needed, as in [T5](starved-of-room.md#what-is-left), though most of them had 10 s too.
A hold stops no commit that is starved itself or past half of its time, and a backlog of seconds is made of those. That is from reading the code; no test of the core shows this case.

**A second reader** sent 78 commits to real processes, with deadlines around the moment at which room came. 43 succeeded, 35 were refused as `TABLE_FULL`, and none blamed a switch.
No refused one took effect, and each got the same reason when it was sent again. How many of them had been begun was not counted, and no switch was slow. [The runs](../runs/lab-runs.md#a-second-reading-of-the-last-four-fixes).
