# Just after a raise, no tenant was said to be outdated (OP6)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** For up to 2 s after `raise-level`, the list of outdated tenants was empty although one was outdated.

**The cause.** The finished search of the level before was the answer until its thread woke up.

**The fix.** A search names its level. The answer is a 503 until that is the level which a read of the ledger gives.

**The tests.** `OutdatedPolicyTest.justAfterARaiseNoAnswerComesFromTheSearchOfTheLevelBefore`.

**The cost.** That call reads the ledger once more.
