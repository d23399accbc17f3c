# Dry runs could push a crashed commit out of the audit trail (K28)

**Found by** a tester, by reading. No file was filled to show it.

**Cause.** A commit whose controller died has only [its first entry](calls-entered-first.md), in `begun.jsonl`. Dry runs wrote theirs to the same files, and cost the ledger nothing.

**Fix.** Both entries of a dry run go to `attempts.jsonl`.

**Test.** `AuditTrailTest.aDryRunSharesNoFileWithTheCommitsThatAreBegun`, which fails without it.

**Cost.** Dry runs fill `attempts.jsonl` twice as fast.

**What stays.** Commits and cancellations that turn out to be refused or to change nothing still share `begun.jsonl`, since nobody knows that beforehand. It takes 448 MiB of their entries to push one out. Whoever may send them can push out `changes.jsonl` with real commits too.

**A second reader** made six dry runs at three controllers: all twelve entries were in `attempts.jsonl`, and the API showed each run once. Dry runs also succeeded beside `9aeba45`. No file was filled.
