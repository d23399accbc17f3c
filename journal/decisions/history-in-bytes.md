# A tenant's history is bounded in bytes
<!-- topic: The ledger -->

## The problem

History was kept for 25 hours whatever its size, and a full disk stops a controller. One token sent empty commits with a 1 MB source.

| commits | 250 | 500 | 1,000 | 2,000 | most seen |
|---|---|---|---|---|---|
| A controller's disk at `5f346d6`, MiB | 395 | 652 | 1,347 | 2,334 | 2,334 |
| With 64 MiB of history (`c285f97`) | 262 | 317 | 484 | 500 | 537 |

Both began at 22 MiB, on a shared machine. What is above the 64 MiB is the log, snapshots, and what RocksDB has not yet compacted,
which all tenants share. So a test of 250 MB hardly shows the bound.

## Choices

None of the alternatives was built.

- **Live versions** are rebuilt from the steps after them. Keeping those steps would let one silent edge grow a history for ever, or
  have a busy tenant refused within minutes. A live version is stored whole instead, once its steps go.
- **Request ids** can't be trimmed. No bound can both keep every id for a day and never refuse, so the default is a compromise. It was first 32 GiB,
  for 2,500 commits a second all day, which with room for snapshots is a disk of 100 GB and so bounded nothing. It is 2 GiB: one tenant may have
  nearly a third of the whole fabric's peak, all day. A long id is hashed, so a flood gains nothing over honest use.
- **A refusal promises** that the request never takes effect, and only a record can keep that promise. So `QUOTA` is recorded like any
  other, and when refusals have filled their own room the answer is a 503. Closing the tenant for a day after each unrecorded refusal
  would have kept the promise too, and locked out the commit that mends things.
- **Tenants that don't exist** count against the token. One pool for all would let one token spoil everybody's refusals. A malformed
  change at first named no author, and so did share one pool.

With a history of 1 MB, one tenant's 40,000 small commits, sent at 2,000 a second, all committed.

## What it costs

The same 40,000 commits went to `5f346d6` and to `9357115`, once each, with the whole lab on four cores of a shared machine. Both were
overloaded, with a median of 5.1 s and 6.2 s and a p99 of 14 s and 27 s. The three controllers took 203 s and 223 s of CPU, of which the JIT compiler had 93 s and 96 s.
The deciding threads took 12.2 s and 16.8 s, and the API's handlers 7.9 s and 16.6 s. A third run, with a profiler on and the lab asking by id, had a median of 14 s.
Of its 4,682 samples, 74 were in fingerprints, 31 in looking for a request id in the open wave, 18 in the history's budget, 18 in
comparing clocks, 11 in charging request ids, and 3 each in quotas and marks. None of them was changed, and the rest of the rise is not explained.
