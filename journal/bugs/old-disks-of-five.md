# Disks from before the cluster grew started without the newer voters

**Found by** the review of `9aeba45`.

**How it showed.** By reading. With five voters, two disks from when there were three, and the third founder that had been down since, made a cold
start by themselves, although a majority of the disks was intact.

**The fix.** `KnownVoters` counts the silent names in `--member` as voters, if there are two or more that the best log doesn't have as
voters. One such name can't hide a commit from the others. A forced start goes on without them.

**The test.** `OutdatedMembersTest.disksFromBeforeTheClusterGrewWaitForTheNewerVoters`, which failed without the fix.

**A second reader** broke the first fix, which excused names that a disk knew as listeners or as [removed](add-undoes-remove.md). Both can have become
voters since, and the three founders then started without the last commit. No disk can tell that case from the harmless one, so both excuses are gone.
`disksThatKnowTheNewerVotersAsListenersWaitForThem` and `disksThatKnowTheNewerVotersAsRemovedWaitForThem` failed with them.

**The cost.** A cold start waits while two listeners are silent, or while `--member` still names two removed members, or one of each. The log says so,
and a start with a corrected list goes on. It rests on that list: a newer voter that it lacks is not waited for (L10, which
`oldDisksWithOldListsLoseNoCommit` shows). If the disks lack it too, or have it as removed, and it is silent, the founders have and hear just what they would in a cluster that never grew. That one must start, so no fix is possible.
A newer voter that is running does call the founders, but they may be through the gate before it is heard, and a caller that no disk knows can't be told from a thief.

**Listeners that no list names** were at first not waited for, nor even asked. A roll call now names them, in a field that `9aeba45` ignores and doesn't give, and they count as names in `--member` do. `theyDoSoEvenIfNoListNamesThem` failed before that.
A cold start beside two dead listeners can now only be forced. A lone voter still starts without one listener that its list leaves out.

**A third reader** grew a cluster of real processes to five, and started the founders from their earlier disks. They waited and said why, and had the last commit once the other two were back.

**A fourth reader** killed two listeners and took them out of every list. The leader restarted unaided, and a cold start waited and said why. It passed without force once one of them answered from an empty disk.
With one dead listener and one empty disk it passed by itself.
