# An operator could erase the audit trail, and it had gaps (A10, K28)

**Found by** the review of `9aeba45`.

**How it showed.** 90,500 malformed commits pushed an admin's `CreateToken` out of all eight files of changes in 39 s. The trail also had no dry runs, no detail
of a long fabric edit, and could lose an answered call in a crash.

**Cause.** Every authorised call shared one set of files, whatever came of it, and all were written in the background.

**Fix.** Administrators' calls have files of their own, and their entries are synced before the answer. Refused commits and dry runs have others. A long request is
recorded by its hash, the lengths of its lists and its beginning.

**Tests.** All four of `AuditTrailTest` fail without the fix. The review's script looks in `changes.jsonl` only, where the entry no longer goes. Pointed at
the administrators' file, it finds the entry after its flood.

**Cost.** One sync for each administrator's call, and up to 1 GiB more disk. Whoever ships the trail has two more files to read.

**Left.** A commit's entry could still be lost in a crash, [until later](commits-missing-from-the-audit-trail.md). Millions of real commits still push older ones out.

**A second reader** found each answered commit in the trail after kills and pauses under load. But [cancellations that cancel nothing](idle-cancellations.md) still erased it, which is mended.
