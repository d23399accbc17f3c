# A late `guard remove` lifted a later guard (3-A2)

**Found by** a model testing the clients.

**How it showed.** The network held up the first attempt at a removal. The command repeated it, the guard was added again, and then the first attempt lifted that one.

**The cause.** `RetrySafety` listed the changes, and took all else for reads, which go without a request id or a deadline. Nobody had added the guards.

**The fix.** It names the reads, and takes all else for changes.

**The test.** `RetrySafetyTest` compares every call with its HTTP verb.

**The cost.** None.
