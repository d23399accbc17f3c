# A failed write of the members split the cluster, and one of the term emptied its file (Y1, Y8)
<!-- topic: Bugs -->

**Found by** reading Ratis's source and its bug reports, and then shown on real processes.

**How it showed.** A voter's disk refused one new file while three voters became five. After a purge and a restart it counted three, and with one other acknowledged a second version 1 (Y1).
A follower's write of a term failed for want of room. It ran on, with an empty `raft-meta`, and never started again (Y8).

**The cause.** Ratis 3.3.0 only logs a failure to write or read `raft-meta.conf`. It throws on a failed write of `raft-meta`, but carries on, and we caught two kinds of exception on three of the paths.
Both files go through a stream that renames its draft on closing, even after a failed write.

| option | result |
|---|---|
| Ratis 3.3.1 | Fetched, and its source compared with 3.3.0's; not run. It throws for the members, but has the same stream, so a full disk still empties either file. It also stores the first `--member` list and refuses to start with another, which would strand a founder with a mistyped list |
| Catch every `IOException` round Ratis's calls | Too late for the file, and it misses the terms that Ratis stores on its own threads |
| A second copy of the members, written at each change | Another sync in every election, before the first commit. A release that we go back to would leave the copy outdated |
| Compare the list with the leader's before the gate opens | A list that came with a snapshot may be ahead of its index, so a difference doesn't prove damage |
| **Write the term's file ourselves, and read the members' file back** | Chosen. It needs nothing of a particular Ratis but the one field that `RatisInternals` replaces |

**The fix.** `TermFile` takes the place of Ratis's writer, in the same format, so every term and vote passes one place that renames only a whole draft and stops the member otherwise. It also writes the first term
of a new folder. Ratis's writer of the members can't be replaced, but it tells the state machine straight afterwards, before any later entry is applied. `MembersFile` then reads the file back. If it is not the new list,
a hard link to the earlier file is renamed into its place, which needs no room, and the member stops. A start is refused if the file can't be parsed, or is missing and the log names no members.

**The tests.** `TermAndMembersFilesTest`: each file with a draft that can't be opened and with one that has no room, a candidate's own vote, and four kinds of damage at a start.

**What this doesn't cover.** A crash between Ratis's rename of an empty draft and ours leaves a folder that is refused, and must be emptied. Neither file has a checksum, so an altered byte that still parses is believed,
until the next leader writes the list again. The same heals a list that went stale under 0.6.0, since an upgrade changes the leader.

## A snapshot without its members

`FaultsUnderLoadTest` found one more of this kind. If preparing for a received snapshot failed, as when the list of members couldn't be stored or the member was stopping, the failure was reported, but Ratis still put the snapshot in place.
The next start then had a snapshot and no members, and was rightly refused. The preparation now throws, so Ratis installs nothing (`TermAndMembersFilesTest.aSnapshotIsNotInstalledWithoutItsListOfMembers`).
