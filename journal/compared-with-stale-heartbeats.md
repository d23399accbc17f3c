# A starved leader compared its disk with stale heartbeats

**Found by** the simulation. `docs/health.md` admitted it, and a change elsewhere brought it to seed 837.

**How it showed.** All three controllers were starved alike and all disks took 300 ms. The leader found its own disk slow, and passed the leadership on for no cause.

**The cause.** The others' last heartbeats were from before the slowdown, and said 0 ms.

**The fix.** No disk is judged while most heartbeats are overdue.

**The test.** `HealthMonitorTest.aDiskIsNotComparedWithWhatTheOthersSaidBeforeAllSlowedDown`, which failed without it. Seed 837 passes on the code on which it had failed, with only this fix added. So do 300 fresh seeds of that trial.

**What it cost.** On starved hosts a slow disk is found some heartbeats later.

**A second reader** read the change, and ran nothing. One dead controller of three, or two of five, don't move the median, so disks are still judged then.
