# A hello from before a forced start was believed after it

**Found by** the simulation, at seed 1220 of `a4da998a`. By reading, `9aeba45` has it too.

**How it showed.** A controller lagged, and outlived a forced start that lost a commit. It then overwrote one of the three switches that held that commit, and the cluster was not held.

**The cause.** After a silence of the ledger, a controller asks again what each switch has seen, but it asked only on open lines. This switch's hello had waited 30 s for its read
of the ledger, and showed a mark from before the lost commit.

**The fix.** A hello that has waited through such a silence is asked for again too, once its read is back.

**The test.** `QuarantineTest.commitsLostByAForcedStartAreNoticedThoughAHelloWaitedForTheLedgerAllThatTime`, which failed without it. It was not shown on real processes.

**What it cost.** One echo and one more read for each agent that dialled during an outage.

**A second reader** ran six kinds of outage of the majority on real processes, twice, and no agent stayed unreachable. No forced start was tried.
