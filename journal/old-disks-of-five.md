# Disks from before the cluster grew started without the newer voters

**How it showed.** By reading. With five voters, two disks from when there were three, and the third founder that had been down since, made a cold
start by themselves, although a majority of the disks was intact.

**The fix.** `KnownVoters` counts the silent names in `--member` as voters, if there are two or more that no answer knows as listeners or as
[removed](add-undoes-remove.md). One such name can't hide a commit from the others. A forced start goes on without them.

**The test.** `OutdatedMembersTest.disksFromBeforeTheClusterGrewWaitForTheNewerVoters`, which failed without the fix.

**The cost.** A `--member` list that still names two members that the release before removed holds up a cold start until it is corrected.
Disks that know both newer voters as listeners still start without them. Otherwise every cold start would need the listeners.
