# Voters from before a change of members started without the newer ones (L10, 3-L1)

**Found by** the models that made [the first fix of L10](old-disks-of-five.md) and [that of 3-L1](removed-voter-completes-the-roll.md). This is what those left.

**How it showed.** c4 replaced c3 while c2 was down, or c4 and c5 were added. Two of the first three then got old or empty disks, and all three started without the newer commits. That took old `--member` lists,
or disks that knew c4 as a listener or as removed. c4 then stopped with the false message that it had been removed.

**The cause.** The gate asked only disks and settings who might vote, and excused one silent name that the log could explain.

**The fix.** It now goes by all that can know, whenever most voters have no proof.

| who knows | how it is heard |
|---|---|
| The log or a list | No name is excused any more, which deleted two rules of `KnownVoters` |
| A machine that has only lost its disk | Each member notes its voters in shared memory before it acknowledges their entry (`MemberMemory`). Roll calls pass the note on. It counts if it is of this cluster, and later than the best log |
| A newer voter that runs | It calls every second, and shows [its references](woken-voter-shuts-out-the-newcomer.md), also to a member that refuses its roll call. A cold start leaves it 3 s for that |

A voter that was left out all the same stays at the gate, so nothing overwrites its log. It says how to get its commits back, and the others raise an alarm.
A model testing this found that a removed voter said so too after a restore, which forgets removals, and that its advice then lost commits. It is now said only within one era, and only if no removal of it can have been forgotten (`ForkDetectorTest`).

**What is left, and why no fix is possible.** Let the first voters' machines be put back whole, with old lists, and let every newer voter be silent. They then hold and hear exactly what they would
after a loss of power in a cluster that never changed, and that one must start unaided. Agents know the newer controllers, but can be as silent as those, and a cluster must start without agents too.
An agent that is heard already shows the loss by its switch's mark, and no tenant commits before [one of its edges is heard](../decisions/edges-as-witnesses.md). Waiting for agents in the gate would only move that earlier, and let one stolen key stop every cold start.

**The tests.** In `OutdatedMembersTest`: `oldDisksWithOldListsLoseNoCommit`, `oldListsLoseNoCommitOfAVotersSuccessor`, `twoOldDisksWaitForASuccessorThatTheyKnowAsAListenerOrAsRemoved` and
`aSuccessorThatNobodyRemembersIsHeardIfItRuns`. Two more are expected to fail in what is left, and one of those follows the advice and gets the commit back.
On real processes with old lists, nothing was lost with empty disks and c4 paused, nor with old disks, reboots and c4 running. With reboots and c4 paused, the tenant read as version 1 of 4, the marks held the cluster, and c4 and the alarm said why.

**The cost.** A cold start after a loss of power takes up to 3 s longer. It waits for a removed member that a voter still lists, until the list is corrected, and for a single dead listener, until that answers or the start is forced.

## Where only the data folders go back

A reboot erased the note in shared memory. A member of a cluster that has grown now also syncs it to the system's own disk (`LastingMembers`), before it acknowledges the list. That disk has the settings too, so the note lasts wherever a corrected `--member` list would.
The note names listeners as well. Empty folders heed it if it is of that very folder, so they found no new cluster beside a listener with the only copy.

**Turned down,** on paper: refusing `cluster add` until all lists name the newcomer. It protects no more, and refuses the documented order of steps.

**The tests.** `rebootedMachinesOfWhichOnlyTheDataFoldersWentBackWaitForTheNewerVoters` and `emptyVotersFoundNoClusterBesideAListenerThatNoListNames`.

**The cost.** Two syncs at each member for each step of a change of members. Whoever empties all folders of a grown cluster to found a smaller one must delete the note, or force the start.
