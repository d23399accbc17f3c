# A running agent put nothing back after Open vSwitch's restart (3-T15)

**Found by** a model testing the agents.

**How it showed.** With no controller reachable, the agent is upgraded, or its data folder is emptied. Then Open vSwitch restarts. After 15 s the switch had none of its 15 rules, and 0 of 10 packets passed, in two runs of two.
After the upgrade, the agent itself deletes saved flows that are right.

**The cause.** An agent counts nothing as its memory until its first survey (`DriftRepair.memory` and `seeLatch`), since all that it found may have come from old saved flows. That also hits tables that were handed over.
And an empty disk can't show that no other agent has served since, so `Takeover` gives the memory up.

**The fix.** Tables that an agent finds behind an open latch were in force, so putting them back leaves the switch as if it had only been cut off. They now count as memory.
Their fixtures show that the level is at least 6, which is all that a refill needs: ports wait for their interfaces, and packets for the guards. The capacity stays unknown until a survey.
And blank tables are judged as saved flows were: the memory stands if the switch has had no master since its start, no successor has left word, and the disk has no other epoch. That covers an aborted upgrade too.

**What we didn't do.** The level and capacity could travel in `TableCopy` and on the disk. That is two formats, and helps no agent whose predecessor died with its disk.

**The tests.** Five in `RestoreLatchTest`, from `anAgentThatWasUpgradedWithNoControllerKeepsSavedFlowsThatAreRight` on. Four fail without the fix, and the other shows that saved flows never become memory.

## A successor that left no trace

**Found by** reading that fix. The agent is cut off from its switch, its folder is emptied, a successor serves and dies, the folder is emptied again, and the switch reboots.
The first agent then put its older rules back. A successor with another folder could always do that.

**The fix.** Each new master of an Open vSwitch bridge writes its name to `external_ids:hitless-agent`, before any slice (`MasterNote`). An agent that finds another's there has been ousted, whatever its disk says. No level is needed, since earlier releases ignore the key.
`OpenVswitchTest.anAgentThatWasCutOffPutsNothingBackAfterASuccessorWithAnotherFolder` shows it.

**The cost.** A takeover reads the database once more, and writes it while it reads its disk.

**A note that could not be written** kept the predecessor's name, as a model saw by reading. The serving agent would then have dropped its memory at the next restart of Open vSwitch, and needed a controller. It now tries again every second, and replaces only that name (`MasterNoteTest.theNoteIsWrittenOnceItDoes`).

**That left** a successor whose database took no write, a bridge that was made anew, and the built-in switch, which keeps nothing across a reboot. Each time the agent took the lack of a name for its own.

## No note, no memory

An agent now puts its memory back only if the note names it. After a reboot, a bridge with no note and the built-in switch wait for a controller.
A successor that can't write the note still takes over, so that links and ports are watched, but says no hello and takes no order until it has.
To write the note before the takeover would have left the switch with no agent beside a full disk, and would have cost the old agent its memory at each aborted upgrade.
The built-in switch could have counted its masters across a power cycle, but not across a restart of its process, and only labs run it.

The tests are `OpenVswitchTest.anAgentThatWasCutOffPutsNothingBackAfterASuccessorWithAnotherFolder`, `AgentServerTest.aRebootEndsTheStreamsAndIsFollowedByANewHelloWithNothingPutBack` and `SuccessorTest.aSuccessorThatCouldLeaveNoNoteTakesNoOrderUntilItHas`.
The second used to assert the opposite. The test that was expected to fail has gone, since its switch claimed to have had no other master.
