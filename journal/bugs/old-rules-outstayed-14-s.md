# A busy owner kept old rules for 15.5 s

**Found by** a tester, in a build between releases (11-TS2).

**How it showed.** With no fault and 100 commits a second on other switches, a tenant committed twice within 1.2 s. Its first rule went after 15.5 s, and the promise is 14.

**The cause.** Versions that fall due together are gathered for 1.6 s. The write that removes their rules then [waited for a shared message](../decisions/writes-that-wait.md), and that wait had just been raised from 0.5 s to 2 s, or 4 s in a backlog. In 0.10.0 the two already added up to 14.1 s.

**The fix.** `VersionCollector` tells `WriteDelay` when the first version's rules must go, which is 1.7 s after its grace period. No write that collects waits beyond that.

**The test.** `WaitingWritesTest.noRuleOutlastsFourteenSecondsEvenInABacklog`, which fails without the limit.

**The cost.** The collections of a tenant that commits often seldom share a message.
