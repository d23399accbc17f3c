# A commit was in force across a silent switch's closed port

**Found by** a tester, who was reading [the fix for new links](new-link-at-a-silent-switch.md).

**How it showed.** A spine's port led to a switch that never came, so it was closed. With the spine's agent down, one edit gave the port to a leaf.
A commit that sent over it was `IN_FORCE`, and its packets were dropped until the agent was back, in two runs of two.
A second way was seen only in a core: a leaf that was cut off came back while the spine was silent, and a commit sent to the spine by an open port, for an old rule to send on by the closed one.

**The cause.** Only a port that had been in no link counted as new. And since that fix, only the port by which packets come in was looked at.

**The fix.** A port that is taken from a distrusted switch is unready. A commit that sends to a silent switch waits for it if the tenant's rules there send to an unready port.

**The tests.** `RewiredSwitchTest.aClosedPortThatIsGivenToAnotherLinkIsWaitedFor` and `itsOldLinksAreWaitedForIfItWouldSendOnThroughAClosedPort`. Each fails without it.

**The cost.** Those commits wait for the silent switch. The first part changes the ledger's state, so it begins at format level 5.

**Left, as before.** Only the hop into the silent switch is looked at. Old rules that lead to the closed port lose their packets until that switch is heard, as they have since the eviction.
