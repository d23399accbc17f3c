# A controller with a damaged store stayed ready (3-L9)

**Found by** a model testing the ledger.

**How it showed.** Each read of an old history got a 503 for a wrong checksum. The controller was ready, with no alarm, so it passed for a sound copy.

**The cause.** Only the deciding thread and the log's threads reported a `StoreFailure`.

**The fix.** The store remembers any failure, and throws it at the end of the next batch. The daily examination verifies every checksum.

**The test.** `BadDiskTest.damageThatOnlyAReaderOrTheDailyExaminationMeetsStopsTheMember`.

**The cost.** The store is read once a day. A lone controller stops even if only old history is damaged.
