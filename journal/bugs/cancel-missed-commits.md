# Cancelling missed commits (K27)

**Found by** the review of `9aeba45`, in the documents.

**How it showed.** 60 commits waited for a dead agent, and were cancelled by their token while a controller handed over or came back. In 2 rounds of 24 the answer
was a 200 that left out 9 of them and named no unreachable controller. Nothing could be cancelled during `cluster hold`, or after a flood of refusals.

**The cause.** Only owners were asked, and an old owner drops its queue before the new one is sent the calls. A held cluster proposed no record for any tenant. A cancellation
took a refusal's room.

**The fix.** A commit outlives its owner in two places: at the controller that took the call, and in the ledger once it is begun. For a cancellation each controller
lists those too. Under an operator's hold an owner records cancellations, and nothing else. They may use as much room again as refusals.

**The tests.** `HinderedCancelTest`, and in `CancelTest` the three cases of a hold and of commits in no owner's queue. On real processes the same 24 rounds missed none.

**What it cost.** A cancellation by tenant or token takes a read of the ledger on every controller. A tenant's refusals can take twice `--max-refusal-bytes`. A controller of
`9aeba45` ignores the new field of the query, so the gap stays until all are upgraded.

**What stays a 503.** A ledger that may have lost commits can't promise that this one never took effect. And disks are finite, so the room for cancellations ends too; revoking the token
still stops its commits.

**Turned down.** Showing these commits in `hitless queue`. A controller that lags would list one that is decided.

**A second reader** read the change, and reran the 24 rounds on real processes, which missed none. Cancelling during a hold or past a flood was only read, and nothing was run beside `9aeba45`.
