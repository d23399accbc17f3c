# A commit's audit entry is the record that decides it (K28)
<!-- topic: The ledger -->

**The problem.** An automatic rollback has no caller to hold back, so a crash could lose its entry. And every commit waited for two syncs of audit files, 0.9 ms each, beside the ledger's own.
With a lost disk went all the entries of that controller.

**The choice.** From format level 6 a commit carries its caller: the controller that took the call, the address and the call's id. The record that makes or refuses the commit adds an entry
to a ring in the ledger's store, and the answer says under which call. That call is answered at once. Twice a second every controller copies new entries to its files, and notes how far it got after the sync.
`hitless audit` reads the ring too.

| option | verdict |
|---|---|
| Each replica prints lines as it applies records, and syncs them before a checkpoint | A hung audit file would stop checkpoints, every replay would repeat lines, and a member that gets a snapshot would miss them |
| A ring in the store, and no files | Operators ship those files, and the ring would have to hold 512 MiB of each kind, in every snapshot |
| Each controller copies only the calls that it took | One that is down while the ring turns over would lose its last entries |
| **A ring in the store, which every controller copies whole** | Chosen |

They were weighed by reasoning.

**What it costs.** A commit waits for three syncs, where it waited for five. Its begin record is about 30 bytes longer, and each replica makes two more puts. Each controller's `changes.jsonl` now has all commits,
so with three controllers it reaches back a third as far. A commit's `BEGUN` line is no longer waited for. A commit that was never answered and never reached the ledger can so be missing after a crash. It changed nothing.
To keep every answered call in the trail, a commit's 503 now waits for its entry, which it didn't before.

**What stays.** Repeats, dry runs, cancellations and administrators' calls keep [their path](../bugs/calls-entered-first.md), and so do commits below level 6. A denial's entry can be lost in a flood or on a hung disk.
Anybody can cause denials, so they must not reach the ledger, and no answer undoes the call. The fault model states this.

**Tests.** `AuditTrailTest.noOutcomeIsLostWithTheFilesAndNoneWaitsForThem` makes a commit, a refusal and an automatic rollback while no file takes anything, and finds all three in the files after a restart. It replaces the known bug's test.
The four tests that had a commit wait for a file now repeat the commit, with the same assertions, and the one in which nothing may change without a file uses a cancellation.
The test of a denial on a hung disk asserts that it is answered all the same.
