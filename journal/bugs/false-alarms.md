# Alarms advised evicting a healthy switch (T7)

**Found by** a tester, in the record of the check under load's seed 4451. An eviction on such an alarm closes a good switch's links for all tenants.

| how it showed | the cause | the fix |
|---|---|---|
| Just after a pause of all controllers, the alarm of a failed commit named a leaf that had no fault | It came the moment that a commit waited for a switch whose line was closed, also if that was only being opened again | It comes after 5 s of silence, whether or not the commit is still waiting then |
| The alarm of a wrong switch came in the second in which its controller woke | The pause counted as the switch's silence | `Silences` counts only the time in which the controller runs, is in touch with the ledger, has heard the agents, and is not held |
| That alarm named a leaf that was whole again, 3 s after its agent had been killed | The 5 s ran from when it was found wrong. And the text said that it had not been put right, which the controller can't know | They run from when it fell silent. The text says that it has not confirmed a repair |
| In the core only: a switch stayed in doubt though it had listed the slice as right. When it fell silent, the alarm came | After a lost confirmation, only a survey in which the whole shard matched ended the doubt, and another tenant can spoil that | A listing ends it too |

**The tests.** Two in `FailedCommitTest` and three in `SwitchInDoubtTest`, which failed without the fix. A fourth there shows that the alarm of a switch that answers still comes after a minute.

**The cost.** The alarm of a failed commit is up to 5 s later, and both are later by any time in which the controller didn't listen. A refusal still names the switch at once.

**What stays.** A switch that falls silent between a repair and its confirmation is named after 5 s. Its tenants' commits do stay `COMMITTED` then, and only its return or an eviction ends that.

**A second reader** paused all controllers for 8 s during a refill, on real processes, and got no alarm. When that switch's agent was then killed, the alarm came after 5.2 s. The alarm of a failed commit was only read.
