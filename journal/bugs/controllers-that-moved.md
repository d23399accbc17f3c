# After the controllers had moved, new agents found none

**Found by** a tester.

**How it showed.** All three controllers were replaced, one by one, as the runbook says. At the next upgrade each new agent reached no controller, and still took its switch from the old one. Every commit was refused until the flags were edited on each host.

**The cause.** What controllers told an agent of each other was only in its memory.

**The fix.** `ControllersNote` keeps the addresses that were learnt, and the next agent dials them besides those of its flags. They are ignored once the flags change, so that an operator can still take an address away.

**The test.** `HostTest.aNewAgentWithTheSameFlagsFindsControllersThatHaveMoved`.

**The cost.** One small file for each switch, which the release before ignores. That release writes none, so bring the flags up to date before upgrading from it.

**A second reader** reran the tester's script. After all three controllers were replaced, new agents with the old flags took over, and a commit was `IN_FORCE`. A damaged file was not tried.
