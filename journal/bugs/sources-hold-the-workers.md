# Stored sources held all workers, and an automatic rollback waited (3-A5)

**Found by** a model testing the clients.

**How it showed.** Four tenants had 30 sources each that were slow to read. Two tokens planned them, and a fifth tenant was not rolled back in the minute after its window.

**The cause.** Each source in the history was read with a fresh `Effort`, and automatic rollbacks shared four workers with callers.

**The fix.** Automatic rollbacks, collection and routes have threads beside the callers' four. `NetworkSearch` parses no text that can't have the key `endpoints`, looks at the
tenant's name first, and has one budget for the whole history. A file beyond that budget is forgotten, so the next one is refused unless it overwrites.

Two tokens could still take all four workers from other callers. The last free one now goes only to a token that has none (`JobSchedulerTest.twoTokensLeaveAThreadForOthers`), so two busy tokens share three.

Three tokens still could. A thread for every token would leave the heap unbounded, but a job is a pure function, and so can be given up and begun again.
While all four are busy, a fifth thread attempts the next job of each token that has none, with a twentieth of a file's `Effort`. A job that needs more keeps its place, and waits its turn
(`JobSchedulerTest.threeTokensLeaveAThreadForOthers`, `NetworkCommitTest.norAnotherCallersSmallFile`). So only large files wait for large ones.

**What we didn't do.** Recording at each commit whether its source is a network takes a worker for every commit with a source, and older history would still need the budget.

**The test.** `NetworkCommitTest.callersWhoHoldEveryWorkerDelayNoAutomaticRollback` and `AnybodysTextTest.sourcesThatAreSlowToReadShareOneBudget`.

**The cost.** Up to seven more threads, and half a second that is wasted on a large file while all workers are busy. A file is forgotten behind at most 4 MB of sources that resemble networks and are none.
