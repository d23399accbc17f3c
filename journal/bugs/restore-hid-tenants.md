# A restore named only five tenants of each switch, and lost their network files (A9)

**Found by** the review of `9aeba45`.

**How it showed.** Twelve tenants lost a commit, and `restore` printed five names "and 7 more". Afterwards `get --source` and `trace --from web` failed for all twelve.

**Cause.** The table used the short form of a list. And the version that a restore makes has no source.

**Fix.** All names are printed, also if the command gives up waiting for the restore's end. `Archive.provenance` reads the source of such a version from the one that it went back
to, so `get`, `trace`, `confirm` and a rollback all find it. To copy it would have changed what a record does, and helped only from level 5 on.

**Tests.** `RestoreCommandTest` and `RestoredSourceTest`. The review's script no longer shows the bug.

**Cost.** None. The source goes when the history drops the earlier version, which it never does while that is one of the last two.

**A second reader** restored a cluster, and then restored a backup of the restored one. The network files were still there for `get`, `rollback`, `trace` and `confirm`, and the tenant that had lost a commit was named both times. Tenants that were made after the backup are only counted, as unknown slices.
