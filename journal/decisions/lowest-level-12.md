# A release runs at the last release's level and at its own
<!-- topic: For operators -->

**The problem.** 0.9.0 ran at levels 9 to 12. Three open bugs existed only below 11: a hold that an old controller could end (11-N3), a link that could be removed just after an unproven start (11-N4), and links without leases.
All three live upgrade tests started from 0.6.0, so the upgrade that operators really make had none.

| option | what it gives | why not |
|---|---|---|
| Keep all levels, and mend each | Upgrades that skip releases | No fix of 11-N3 exists beside a controller of 0.6.0 |
| Raise the lowest level, and delete the older branches at once | About 500 lines fewer, by a reader's estimate | 26 features are asked about in 35 files, most of which other fixes were changing |
| Raise the lowest level now, and delete afterwards | The bugs end, and no old log replays differently | This was chosen |

**The trap.** `Ledger.holdAfterUnprovenStart` asked whether the ledger was too old to commit. With a higher lowest level, unproven starts of levels 9 to 11 would have replayed as stale, and the switches' marks would have looked like a lost history.
That rule is now `EarlierRules.NOTED_STARTS`. Recording promises was tied to the lowest level too, and now stays at level 9, so that an old ledger which is opened and restarted keeps its proofs.

**The tests that went** asserted what a running cluster does at levels 9 to 11: eight of `OldDisksTest`, all of `SilentEdgesAfterColdStartTest`, three of `NotedStartTest`, two of `BoundPortsTest`, the lower rows of `FrozenFlowsTest`, and five single cases.
`UnprovenStartTest` has the behaviour of the levels that run. `FrozenLedgerTest` still replays every level's logs, and `TooOldLevelTest` takes each old level through an unproven start and the raise.

**What is left.** The branches that only the older levels ran are still there, `LedgerWitnesses` among them, and now have no tests. `EarlierTablesTest` has no saved tables of level 9. Those of levels 10 and 11 had the checksum of level 12.
