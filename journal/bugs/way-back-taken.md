# Another tenant took a rollback's way back (U3, K6)

**Found by** the review of `9aeba45`, by script and once under load.

**How it showed.** A commit with a window dropped rules or an attachment. Another tenant took them, and the rollback was refused and never tried again.
The host on that attachment then sent its packets to the other tenant.

**The cause.** Collection freed all that the old version had, after half a second. And any refusal but for lateness ended the attempts.

**The fix.** `Tenant.reserved` is what the unconfirmed step deleted. `Reservations` keeps those attachments and that room from other tenants.
It is worked out from the history, so no stored format changes. Owners keep to it at any level, and the log settles races for it from level 5.
An attempt that lacks room all the same waits, and ends as `TIMED_OUT`, after which both releases try again.

**The tests.** `RollbackTest`, `RoomTest` and `FirstLevelTest`.

**What it cost.** A long window holds room and attachments, until `hitless confirm`. A commit with a window shares no wave with earlier ones, since
a version in the middle of a wave never had room to keep.

**What was not chosen.** Keeping the old version live would have needed no new sums, but `COLLECTED` would have waited for the window. Keeping a row of the versions
table for every rollback would have taken the spare one, and stopped the other tenants' deletes.

**Limits.** A restore that renews the tenant ends its reservations. Edits of the fabric [keep to them](windows-that-failed.md) only from level 5.

**A second reader** opened windows under `9aeba45` and in a mixed cluster, finished the upgrade, raised the level, and then restarted one controller, emptied another and restarted all.
The attachments were kept after the raise, dry runs under twelve tenants' names all gave the same free room, and all of it came back once the tenants were emptied. No way to leak a reservation was found, but one stays while its rollback waits for a dead switch.
