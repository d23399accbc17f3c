# A restore closed links that were open (U9)

**Found by** the check under load, in its drill `old-disks`.

**How it showed.** After a start from old disks, `restore --confirm` made every tenant lose packets for 1.4 to 3 s.

**Cause.** The first one or two switches with unknown marks are quarantined and distrusted, and the next holds the cluster. Their neighbours were quarantined too, so no link was closed until the restore surveyed them.

**Fix.** `Acceptance` has the record trust such a switch again if its links are in fact still open: each neighbour's hello says so, and this controller has not surveyed that neighbour since. Trusting it then
lets no packet get where it couldn't already. If every neighbour has closed its link, the switch stays distrusted until it is reconciled, as before. The same hellos now also keep a link closed that the
lost history had closed, as [an eviction](in-the-way-of-other-commits.md) does. The first begins with format level 5.

**What was turned down.** To trust it again if nothing was committed since its quarantine. That would open links that are closed, and a neighbour may have been written meanwhile for a commit or an abort
that was recorded before the quarantine.

**Test.** `RestoredLinksTest`.

**Cost.** A switch with one link that the lost history had closed at the far end has all its links closed until it is reconciled.

**Limit.** Another controller may have surveyed a neighbour in the moment before it learned of the hold. The restore then opens that link again.

**A second reader** evicted an Open vSwitch that held a refused commit, went back to disks from before the eviction, brought its agent back and confirmed the restore, once. No probe met the refused rule, and none was lost
on another path. By the code, the level that counts is the restored ledger's, so a backup from level 4 opened such a link at once. That [is fixed](restore-lowered-the-level.md).

## The rest: trust by link

**Found by** a tester, who lost 234 probes in 2 s (seed 5802). One neighbour that had closed its link before the hold kept a spine distrusted, and an idle leaf was enough for that.

**Fix.** The switch is trusted again if any of its links is still open. The record also names the far ends that may be closed, and surveys leave those ports out until the restore has finished.
So the restore opens no link while the switch holds lost rows, and closes none that it knows to be open. A hello that shows a link closed counts against the switch only if its mark is of the lost history:
otherwise another controller may have closed it for the quarantine. It begins with format level 5.

**What was turned down.** To survey nobody for a few seconds after an unknown mark. That only moves the window, and leaves the links to a lone witness open for longer.

**Tests.** Two in `RestoredLinksTest`: the one that was expected to fail, and one in which only a hello shows the closed link.

**Cost.** A link that the quarantine has closed stays so until the whole restore has finished, and not only until its switch is reconciled. What that link would carry is lost from the quarantine on, as before.

**A second reader** had a lost version's packets come through a spine to a leaf that held the same version of the new history, on both kinds of switch. None got through from the quarantine on, though the restore was kept waiting,
that leaf's agent lost its disk and all controllers restarted. Nor did a lost tenant's packets arrive anywhere, and the open links lost no probe. Without the surveys' filter, three of `RestoredLinksTest`'s cases fail.

## What is left

A neighbour that the controller has surveyed since its hello counts as having closed its link. If the hold comes between the quarantine and the survey that would tell it, the link is in fact open, and the restore closes it.
In a core that took two hellos 1 ms apart. By the code the window is as long as a record takes, and longer in a large fabric, whose surveys are paced. It was not seen on real processes.
`RestoredLinksTest` expects that case to fail, and shows that a new hello avoids it.

**Turned down,** by reasoning: to remember which ports this controller's surveys left out. Another controller may have told the neighbour first, and the restore would then open a closed link to lost rows, which is worse than a drop.
