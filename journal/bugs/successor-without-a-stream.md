# A new agent with no stream ousted one that had its streams (3-T67)

**Found by** putting back the upgrade that [had failed with 16,800 agents](../decisions/ten-times-the-fabric.md#on-eleven-machines), as `scripts/lab-host rush-agents`, on one machine.

**How it showed.** A controller had files for about 220 connections, and 192 agents were upgraded at once. It turned the surplus away and ran on, but refused 20 of 400 commits as `SWITCH_UNREACHABLE`.

**The cause.** A new agent stops waiting for its streams after 2 s without progress, since a paused controller never answers. It did so even if it had none, and then took the switch from an agent that the controllers could reach.

**The fix.** An agent with no stream waits on, for up to a minute. Those that got a connection take over, which frees their predecessors' for the next. [The same run](../runs/failed-runs-again.md) then refused nothing.

**The cost.** While every controller is paused or silently cut off, an agent's upgrade takes a minute and not 2 s. If the old agent dies in that minute, the switch has none until the minute ends or a controller answers.

**The test** is `ConnectWaitTest.anAgentThatIsTurnedAwayWaitsForItsFirstStream`. The run with 16,800 agents was not made again.

## After that wait

**Found by** a model testing the fix, with a mistyped port. The new agent took over after the minute all the same, and at once if every address refused the connection.

**The cause.** It could not tell its own fault from an outage of the controllers, during which an upgrade must still work.

**The fix.** An agent that hears no controller when its turn comes asks the one that holds a lock in the data folder (`Predecessor`, `HearingSocket`). One that hears none either, has died, or gives no answer in 5 s is replaced as before.
Otherwise the new agent waits until it hears a controller or that one ends, and exits if a third takes the switch. A stream now counts only once its controller has sent something.

**A model broke the first version,** which asked again every second. A mistyped agent outlived its correction, and took the switch at the controllers' next outage. And after going back to 0.5.0, the socket's stale file passed for an agent that hears none.

**The tests.** `AgentServerTest.anAgentThatReachesNoControllerOustsNoWorkingOneEvenInALaterOutage`, and the four after it.
On real processes, 0.5.0 ousted the old agent and refused a commit. Now the commit is made, and with all controllers dead an upgrade still takes 3 s.

**The cost.** One more socket for each agent. An agent from before 0.6.0 can't be asked, so its upgrade waits while all controllers are down. A new agent with another data folder finds nobody to ask, and an upgrade needs the same one.
