# A running agent puts nothing back after Open vSwitch's restart (3-T15)
<!-- topic: Bugs -->

**Found by** a model testing the agents.

**How it shows.** With no controller reachable, the agent is upgraded, or its data folder is emptied. Then Open vSwitch restarts. After 15 s the switch had none of its 15 rules, and 0 of 10 packets passed, in two runs of two.
After the upgrade, the agent itself deletes saved flows that are right.

**The cause.** An agent counts nothing as its memory until its first survey (`DriftRepair.memory` and `seeLatch`), since all that it found may have come from old saved flows. That also hits tables that were handed over.
And an empty disk can't show that no other agent has served since, so `Takeover` gives the memory up.

**It is open,** and no fix was tried. For the first case, what was found behind an open latch could count as memory, with the capacity and level kept in `TableCopy` and on the disk. For the second, the memory could stand if the switch has had no master since its start.

**The tests.** `RestoreLatchTest.anAgentThatWasUpgradedWithNoControllerKeepsSavedFlowsThatAreRight` and `anAgentThatHasLostItsDiskRefillsABlankSwitch` are expected to fail.
