# A restart on the same machine shows that its disk is current
<!-- topic: The ledger -->

## The problem

With one machine of three dead, a restart of a second stopped all commits until someone ran `force-start --accept-risk` and a restore, with a token that is meant to be kept offline.
Every disk was intact, but the [start gate](start-gate.md) could not know that. A weekly upgrade restarts every controller, so sooner or later it meets a dead machine.

## Options

Only the last was built. The others were weighed on paper.

| option | verdict |
|---|---|
| A [witness](clean-stop.md) remembers the stop | It [lost a commit](../bugs/outdated-stop.md), since the member can run again without the witness seeing it |
| A successor takes over from the running process | It covers no crash and no plain `systemctl restart`. It needs two heaps at once, and Ratis's lock and four ports would have to be passed on |
| A standby replaces the dead voter by itself | The change of members needs the majority that is missing when the machine dies *during* the restart, which is the case that was found. It also takes a fourth machine |
| The leader demotes a dead voter, which leaves two | It would cover reboots too, but has the same gap |
| A file in memory, written at a clean stop and used once | A crash leaves none, and a new release that dies while starting has used it up |
| **A note in shared memory, kept up to date while the member runs** | Chosen |

## How it works

Before a member lets anybody learn of a vote, an acknowledgement or a commit, it writes its term and its last synced entry to 40 mapped bytes in `/dev/shm` (`PromiseRecorder`). That adds no message, sync or system call.
No copy of a disk holds those bytes, and they outlast the process however it ends. At a start, a disk that has that term and that entry has all that the member ever promised. To Raft the start is then the end of a pause.
The member still calls the roll, since that is how it learns of revoked certificates, other clusters and backups. It votes once it is a majority with those that run or have the same proof.

The witness failed because its proof could go out of date unseen. This one can't, as long as every process that runs as that member writes the same note:

| how it could lag | what prevents it |
|---|---|
| The member starts on an old disk, and restarts before it has caught up | That start clears the note, and writes none until its gate is open |
| An older release runs in between | No note is written below format level 6, which shuts out 0.2.0. Earlier builds of level 6 are not shut out. A second reader lost a commit by going back to `7a08c00b`, rolling the volume back, and coming forward again within ten minutes |
| It runs in between with another folder, or at another address | A start deletes every note of its member or its folder but its own |
| The folder is replaced by a copy or a backup | The note is named after the folder's inode and time of birth. A snapshot of the volume keeps those, and is caught by the term and the entry |
| It runs on another machine, and comes back to the first disk | The note expires after ten minutes. A quicker return is outside the fault model |

`/run` was the other place. It differs between a start by systemd and one by hand, and two places would be two notes.

`cluster upgrade` now leaves out a controller that stays unreachable, if all other voters say that they keep a note. It first runs the operator's command for it. If that succeeds, the machine lives, and the controller must return.
Otherwise a second run would take a controller that the new release keeps down for a lost machine, and give that release to the next one too.

## Numbers

On real processes and four busy cores, the leader was killed 0.5 s into another's restart and stayed off. Commits flowed after 4.7 s, and none was refused. Before, they never did.

The simulation's trial of restarts in place passed 20,000 seeds. Of 1,000, so many catch each planted bug:

| `gate-proof-…` | seeds |
|---|---|
| `not-needed` | 299 |
| `vouched-by-an-old-disk` | 108 |
| `without-the-term` | 64 |
| `without-entries` | 51 |

`IntactDiskTest` rolls real members' volumes back by one commit, as leader and as follower.

## What we got wrong

- We first meant to let any member vote once those with proofs were a majority. Among five that is unsafe: an absent leader may still count an acknowledgement that the member has forgotten, together with one that comes after the roll call.
- None of 100 seeds caught `without-the-term` until the trial kept each disk as it was just before a vote.
- Two tests and one drill expected a restart on an intact disk to wait. They now lose the note first, as a reboot would, and assert what they did before.

## Limits

A reboot loses the note, and nothing then tells it from a virtual machine that was put back. Commits pause for the length of the restart. The unit's `RemoveIPC=false` was not run under systemd.
