# A restore closed links that were open (U9)

**Found by** the check under load, in its drill `old-disks`.

**How it showed.** After a start from old disks, `restore --confirm` made every tenant lose packets for 1.4 to 3 s.

**Cause.** The first one or two switches with unknown marks are quarantined and distrusted, and the next holds the cluster. Their neighbours were quarantined too, so no link was closed until the restore surveyed them.

**Fix.** `Acceptance` has the record trust such a switch again if its links are in fact still open: each neighbour's hello says so, and this controller has not surveyed that neighbour since. Trusting it then
lets no packet get where it couldn't already. If a neighbour has closed its link, the switch stays distrusted until it is reconciled, as before. The same hellos now also keep a link closed that the
lost history had closed, as [an eviction](in-the-way-of-other-commits.md) does. The first begins with format level 5.

**What was turned down.** To trust it again if nothing was committed since its quarantine. That would open links that are closed, and a neighbour may have been written meanwhile for a commit or an abort
that was recorded before the quarantine.

**Test.** `RestoredLinksTest`.

**Cost.** A switch with one link that the lost history had closed at the far end has all its links closed until it is reconciled.

**What is left.** So has a switch with one link that a neighbour closed before the hold, and an idle leaf is enough for that. A tester lost 234 probes so, in 2 s (seed 5802).
Not yet tried: to trust each link by itself, or to survey nobody for a few seconds after an unknown mark. `RestoredLinksTest` expects that case to fail.

**Limit.** Another controller may have surveyed a neighbour in the moment before it learned of the hold. The restore then opens that link again.

**A second reader** evicted an Open vSwitch that held a refused commit, went back to disks from before the eviction, brought its agent back and confirmed the restore, once. No probe met the refused rule, and none was lost
on another path. By the code, the level that counts is the restored ledger's, so a backup from level 4 opened such a link at once. That [is fixed](restore-lowered-the-level.md).
