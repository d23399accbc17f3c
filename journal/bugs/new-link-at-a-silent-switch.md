# A new link at a silent switch stopped commits over its old links

**Found by** a tester.

**How it showed.** A leaf was added while a spine's agent was down. Every commit that put a rule sending to that spine was then refused as
`SWITCH_UNREACHABLE`, even from an old leaf over an old link, and so were automatic rollbacks. Eviction didn't help.

**The cause.** The ledger knew which switches had yet to hear of a link, but not of which link, so `Admission` waited for all of theirs.

**The fix.** `UnreadySwitches` keeps the ports: those of new links, and those that lead to a switch that is trusted again. A new or distrusted switch is unready at all its ports, as before.

**The test.** `RewiredSwitchTest.whileItIsSilentOnlyItsNewLinkIsWaitedFor`.

**The cost.** A field in the ledger's state, so it begins at format level 5.

**A second reader** found [two ways to a closed port](closed-port-at-a-silent-switch.md) that were not waited for. One was older, and this fix had let the other in.
