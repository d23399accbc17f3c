# An agent that was paused in a staged flip took the flip back

**Found by** a tester, in [the fix of S3](large-bundles.md), which had brought it in.

**How it showed.** A version added 2,500 attachments, so its flip went in stages. The agent was paused for 12 s in the bundle after the flip's. That edge's packets met
version 1, then 2, then 1 again for about half a second, and then 2. That breaks promise 3.

**The cause.** Open vSwitch drops a bundle that has been idle for 10 s. The agent took that refusal to mean that the write had failed, and undid it, stamp and all.

**The fix.** Once a bundle has changed a row or a stamp, a refusal leaves the write's outcome unknown (`Splitter.isIrrevocable`). The agent connects again, and finishes it from memory as after any lost connection.
And a stage that idled too long is first sent once more, so a pause needs neither that nor an undoing.

**The tests.** `OpenVswitchTest.aBundleThatTheSwitchGaveUpAfterAFlipIsSentAgain` and the one after it. Both saw the stamp written three times without the fix. With it, the tester's packets met version 1 and then 2, and none was lost.

**The cost.** Such a refusal now ends the agent's streams until it has read its tables again.

**A second reader** paused the agent, and Open vSwitch, beyond a bundle's time-out of 2 s, both in the middle of a bundle and just before its commit, and lowered the tables' limits after flips.
Stages timed out, and three writes broke off after packets had seen them. No flip was taken back, and every commit succeeded.
