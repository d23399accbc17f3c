# `cluster upgrade --all --resume` left out an agent whose switch had restarted (3-T57)

**Found by** a model reading this journal.

**How it showed.** Against a stand-in for the cluster: a restart of all stopped, two switches restarted, and the resumed run ended well without restarting their agents.

**The cause.** An agent was due while it had its first start id, and that also changes when it reconnects to its switch.

**The fix.** An agent that runs the release already is due by its name, until its command has succeeded.

**The test.** `RollingUpgradeTest.anAgentWhoseSwitchHasRestartedSinceTheStopIsStillDue`.

**The cost.** A resumed run repeats the whole batch in which a command failed.
