# When a revocation holds
<!-- topic: For operators -->

A token was checked once, when a call's headers came. A review opened two calls, had both tokens revoked, and sent the
bodies 150 s later. They made a new admin token and emptied a tenant.

Looking the token up again after the body mends that script, and leaves three other ways. Each has a test that failed first:

- A controller that lags has not applied the revocation. With its deciding thread held, it took a commit after the revocation was answered.
- A watch that was open went on to report later commits.
- A commit may wait an hour for a switch. It took effect when the switch returned.

## Options for a controller that lags

| option | cost | |
|---|---|---|
| Read the ledger before each call | One more trip through the log for every commit. The lab would not show it, because its token is not in the ledger | not built |
| The revocation waits until every controller has applied it | It can't be answered while one is down, which is when it may be needed | not built |
| No controller trusts a copy of the ledger that is over a second old, and a revocation waits 1.1 s | While calls keep coming, up to four reads a second at each controller, which no call waits for. The first call after a quiet second waits for one | **chosen** |

The choice rests on the controllers' stopwatches running at the same rate within a tenth, and on no time of day. A
machine that is suspended with its stopwatch stopped breaks that, for up to a second after it wakes.

`force-start` can't ask the ledger. So a controller still knows no token until it has caught up, and `RevocationTest` now
fails without that.

## Commits that wait

A call carries its token's key to the tenant's owner. `Admission` refuses it as `CANCELLED` if the ledger lacks that key,
and an open wave that holds such a commit is aborted. Like every refusal, it is recorded only after a read of the ledger, so a token
that is newer than the owner's copy is not taken for a revoked one.

That left the decision to the owner, and was not enough. A new owner inherited the wave without the call, and committed it. An owner that had not
yet applied the revocation did the same. Each step of a wave now carries the key, and the ledger ignores a commit that follows the revocation in the log.
The simulation revokes tokens, and without that rule 11 of its first 600 seeds fail. It then found that a commit
which timed out behind an earlier one could be called `CANCELLED` with no read, by an owner that had not yet seen its token.

A commit that is being worked on gets a 503 when its token goes, and not a 401. It may already be recorded, and a 4xx would
say that it was not.

Only new commits [still go by the lease](../bugs/suspended-host-took-a-token.md).
