# A restarted agent closed a link that the fabric had moved

**Found by** reading [the proof of links](proving-links.md), and then shown in the agent's core.

**How it showed.** A link was moved, in the fabric and at its far end, while one end's agent was down. The next agent closed it, and packets over it were dropped until its first survey.
If the port had become an edge port, a question was sent out of it.

**The cause.** A new agent took what to expect from the switch's tables, and asked at once.

**The fix.** Its first question waits for a survey that names the same far end, or else for its usual turn, in 1.6 to 2.4 s. An agent that finds a link closed asks on all at once, as before, since it may get no survey until one has answered.

**The tests.** Three in `LinkProofsTest`, which failed without it. A fourth shows that a wrong link is still closed with no controller.

**The cost.** With no controller in reach, a cable that was swapped while no agent ran leaks for up to 2.4 s longer.

**What is left.** An agent that hears no controller for that long, restarted or not, still goes by the old fabric, as does one that starts with a link closed. With no controller and today's frames,
a cable that was moved with the fabric gives the same answer as one that was swapped, and the second must be closed. The far agent could pass on the controllers' signed word for the link. That was not built. `LinkProofsTest` has a test of it that is expected to fail.

**A second reader** moved a link between two real Open vSwitches while one end's agent was killed, and the next agent closed nothing. One that had only been paused for the move did close it when it woke, with controllers in reach, and no alarm was left 7 s later.
The edit was refused while a tenant used that port, so no tenant's packet could be sent over the moved link. Floods of false answers and questions closed no link.

**A paused agent.** That can cost packets: a commit at the link's new far end doesn't wait for the switch whose port stayed the same. So an agent whose check comes over 2.4 s after the one before
now puts its next question off as a new one does, but only once, so that pauses can't stop the questions. `LinkProofsTest.anAgentThatWasPausedForAnEditClosesNoLinkBeforeItsSurvey` failed without it.
It then has 1.6 s to hear a controller. A cable that was swapped during the pause leaks that much longer, if the far end's agent is down too.

**A second reader** read that change and its tests, and found no way for pauses to stop the questions. It was not tried again with a moved link.
