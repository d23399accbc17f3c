# A replaced agent put older rules over saved flows (T3)

**Found by** a tester of [a mend of K7](saved-flows.md), which caused it.

**How it showed.** Flows were saved with a deny. The agent wrote a version without it, and was paused. A successor wrote the deny again, and died. Open vSwitch restarted with the saved flows,
and the first agent woke and wrote its version over them. The port was open until a controller repaired the switch, three times of three.

**Cause.** The disk showed that a successor had stored a generation, but not whether it had gone on to serve. The agent kept its memory in both cases, for the sake of aborted upgrades.

**Fix.** A new master makes the lock file of every agent that still runs one byte long, before it writes a slice. An agent that finds its own file so keeps no memory over saved flows.
It has the file open, so it sees that even if the folder is emptied afterwards. A successor that can't have left word is taken to have served: one of the release before, or one that began in an emptied folder.

A line in the fence file was not used. It would be lost with the folder, and the release before would log it as damage at every read.

**Tests.** `SuccessorTest.itPutsNothingBackOverOlderSavedFlows...`, of which two fail without the fix, and `FenceFileTest`. In the tester's script the denied port stays closed.

**Cost.** One more call to the file system in an upgrade's gap, with no sync. An agent that was once ousted leaves saved flows to the controllers whenever the disk shows another agent's generation, as a new agent does.
A successor that is given another data folder leaves word [only on Open vSwitch](running-agent-leaves-switch-dark.md#a-successor-that-left-no-trace), so [give it the same](../../docs/agent.md#upgrading).

**A second reader** ran that script again on Open vSwitch, and once more with the data folder deleted before the first agent woke. The denied port stayed closed both times. A successor of `9aeba45` in that window was only read.
