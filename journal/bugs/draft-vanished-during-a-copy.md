# A draft that vanished during a copy stopped a controller (3-T50)

**Found by** one run of `LostHistoryTest` in the whole check.

**How it showed.** A voter that returned after a forced start stopped with "the ledger's disk is full or damaged", and named `raft-meta.conf.tmp`.

**The cause.** It copies its log's folder before that is overwritten. Meanwhile Ratis applies entries, and stores each list of members by way of that draft, which was listed and then gone.

**The fix.** Drafts are not copied. A segment that is purged at that very moment could still stop the controller so. It loses nothing, and the next start makes the copy.

**The test.** `LostHistoryTest.aDraftThatVanishesDoesNotStopTheCopyOfAReplacedHistory`.

**The cost.** None.
