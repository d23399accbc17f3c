# A controller that lagged refused a commit for a level that had been raised

**Found by** a reading of the code.

**How it showed.** With the API's copy of the level set back to 4, as on a replica that has yet to apply `raise-level`, a commit with `opensConnection` was refused as `INVALID`. That refusal is recorded, so its request id was used up. It was not seen between real processes.

**The cause.** The controller that took the call judged it by its own replica, without reading the ledger.

**The fix.** Before it refuses, it reads the level from the ledger, within the commit's deadline. If it can't, the answer is a 503.

**Its siblings.** `fabric add` took the level from a ping, [as `apply` once did](level-from-a-ping.md), and then refused its own repeat as "in the fabric already". Both now share `Session.hasLevel`. The other uses of the level were only read:

| where | on a stale view |
|---|---|
| Records, request ids of other calls, an eviction | Can't be: the ledger judges the record, or is read first |
| The client's choice to repeat a change | It sends the change once, as at level 4 |
| An owner's bounds for tokens, its claims and its surveys | As at level 4, for as long as the owner lags. So a commit may pass a token's bound just after the raise, and nothing is refused |

**The tests.** `LaggingLevelTest`, and `ApplyLevelTest.aRepeatedAdditionOfASwitchIsLeftToTheClusterToJudge`. Both fail without it.

**What it cost.** Below level 5, a read of the ledger for such a commit, and one more call for `fabric add`.
