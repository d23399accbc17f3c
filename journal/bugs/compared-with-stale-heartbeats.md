# A starved leader compared its disk with stale heartbeats

**Found by** the simulation. `docs/health.md` admitted it, and a change elsewhere brought it to seed 837.

**How it showed.** All three controllers were starved alike and all disks took 300 ms. The leader found its own disk slow, and passed the leadership on for no cause.

**The cause.** The others' last heartbeats were from before the slowdown, and said 0 ms.

**The fix.** No disk is judged while most heartbeats are overdue.

**The test.** `HealthMonitorTest.aDiskIsNotComparedWithWhatTheOthersSaidBeforeAllSlowedDown`, which failed without it. Seed 837 passes on the code on which it had failed, with only this fix added. So do 300 fresh seeds of that trial.

**What it cost.** On starved hosts a slow disk is found some heartbeats later.

**A second reader** read the change, and ran nothing. One dead controller of three, or two of five, don't move the median, so disks are still judged then.

## Heartbeats that had waited

**Found by** the simulation's seeds 9021186 and 9040953, with the same needless change of leader. A heartbeat's age is counted by a clock that stops while the judge stands still, so old ones seem fresh when it wakes.
Now it judges no disk until it has run for 100 ms. Both seeds pass, and `norWithHeartbeatsThatWaitedWhileThisOneStoodStill` fails without that. The cost: a controller that never runs for so long at a time finds no disk slow.
