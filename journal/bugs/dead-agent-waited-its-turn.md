# A switch with a dead agent waited behind upgrades

**Found by** the review of `9aeba45`, in `chaos` at scale 0.1 with seed 8103, on eight cores.

**How it showed.** A leaf's agent was killed for 1.2 s while its process was being upgraded. The next one reached the switch, and served only 15 s later. Commits were refused meanwhile.

**The cause.** A new agent took any switch that had ever had a master for one that is still served. So it waited until every agent of its process had its streams, then for the rehearsal, and then behind
the other takeovers of its thread. Those waits only spare a predecessor that runs. That run's logs were not kept, so it is not known which of the three took the 15 s.

**The fix.** If the switch's generation is the last on the disk, and no agent that stored one still holds its lock, nobody serves the switch. The new agent then skips the waits, and goes ahead of those whose switch has an agent.
So does one whose switch has rebooted or reconnected. An agent of the release before, or with another disk, is still taken to run. The takeover itself is unchanged.

**The test.** `HostTest.anAgentWhosePredecessorHasDiedWaitsNeitherForTheRehearsalNorBehindUpgrades`, and `FenceFileTest.aSwitchIsAbandonedOnlyIfItsLastMasterIsKnownToHaveDied`. The seed's new run is in [the runs](../runs/lab-runs.md#old-failed-runs).

**What it cost.** One more read of the fence at an agent's start. After a crash, the first commits meet an agent that has rehearsed less.

**What failed.** The first try compared the disk's generation with the switch's signed one, so it never took effect. The test waited in vain, as it does without the fix.

**A predecessor that dies later.** The successor looked only once, and then waited on. It now looks every second until its turn, with no sync (`AgentServerTest.norDoesOneWhosePredecessorDiesWhileItWaits`).

**What is left.** The takeover that is under way is waited for. A lone agent's look waits for its rehearsal, which has its only disk thread.

**A second reader** replaced a real agent eight times while its controller was paused, so that the wait showed. The successor still waited for a predecessor that ran, was paused or was of `9aeba45` (2.7 to 3.0 s), and not for one that was killed (0.6 to 0.7 s).
It also did not wait for a live one whose lock file had been deleted by hand, which then exited as usual. No commits or probes ran in that trial. The new `HostTest` failed with either half of the fix taken out, and the three tests passed 45 times of 45 beside a lab that was starting.
