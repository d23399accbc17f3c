# An agent that had missed the move of a link kept it closed (K4)

**Found by** a model reading [the proof of links](proving-links.md).

**How it showed.** A link was moved, in the fabric and by its cable, while the agent at one end heard no controller. That agent took the new port for a wrong one, and kept a whole link closed.

**The cause.** Only a survey told an agent where its links lead.

**The fix,** from format level 9. If the wrong port is of the expected switch, the agent asks the far one (`MovedLinks`). That says which port its own fabric links to, and as of which record.
The agent then expects the new port, if it is named itself and the record is newer than any that it or its switch has seen. The link opens at the next right answer, and the tables keep this for the next agent.

The word is not signed. Whatever is on a cable can already give the right answer to a question, so a signature would keep nobody out.

**The tests.** `MovedLinksTest`, whose first fails without the fix. On real processes and Open vSwitch, with a leaf's agent cut off, 10 of 10 packets crossed the moved link 6 s later, and none on 0.5.0.

**The cost.** Two more frames for each question over such a link.

## What is left

- **The far agent is down, or has missed the edit too.** The answer is then the same, bit for bit, as that over a wrong cable, which must stay closed. `CablingChecksTest.aSuccessorThatMissedAnEditAndHearsNoControllerLeavesTheMovedLinkOpen` is expected to fail.
- **The link now leads to another switch.** The routes over that port were made for the former neighbour, and could loop. The new one may also be distrusted, which only a survey says. No rule can use the port meanwhile: an edit is refused while one does, and a new one needs this agent.
