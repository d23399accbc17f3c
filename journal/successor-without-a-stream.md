# A new agent with no stream ousted one that had its streams (3-T67)
<!-- topic: Bugs -->

**Found by** putting back the upgrade that [had failed with 16,800 agents](ten-times-the-fabric.md#on-eleven-machines), as `scripts/lab-host rush-agents`, on one machine.

**How it showed.** A controller had files for about 220 connections, and 192 agents were upgraded at once. It turned the surplus away and ran on, but refused 20 of 400 commits as `SWITCH_UNREACHABLE`.

**The cause.** A new agent stops waiting for its streams after 2 s without progress, since a paused controller never answers. It did so even if it had none, and then took the switch from an agent that the controllers could reach.

**The fix.** An agent with no stream waits on, for up to a minute. Those that got a connection take over, which frees their predecessors' for the next. [The same run](runs/failed-runs-again.md) then refused nothing.

**The cost.** While every controller is paused or silently cut off, an agent's upgrade takes a minute and not 2 s. If the old agent dies in that minute, the switch has none until the minute ends or a controller answers.

**What is left.** After that minute it takes over all the same. It does so at once if every address refuses the connection, as a model testing the fix found with a mistyped port. No fix of that was tried. The run with 16,800 agents was not made again.

**The test** is `ConnectWaitTest.anAgentThatIsTurnedAwayWaitsForItsFirstStream`.
