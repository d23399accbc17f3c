# At level 5 an agent of the release before ousts the serving one (T1)

**Found by** a tester. **Open.**

**How it shows.** An agent of `9aeba45` is started beside the serving one after `raise-level`. The serving one exits as replaced, and 30 ms later the controllers turn the old one away. No packet was lost.

**The cause.** An agent takes a familiar switch by itself, and only its hello names its level.

**Not tried yet.** At level 5 the demoted agent could outbid a successor whose generation line has no name. The two must not fight over the switch.

**The test.** `SuccessorTest.itDoesNotYieldToAnAgentThatTheControllersWillTurnAway` is expected to fail.
