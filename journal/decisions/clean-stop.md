# A clean stop leaves its proof with a witness
<!-- topic: The ledger -->

This was [taken out again](../bugs/outdated-stop.md), because it could lose a commit. `9aeba45` has the code.

## The problem

With one machine of three gone, a clean restart of another stopped all commits until a person forced the start: none in 30 s in the
review's run. The [start gate](start-gate.md) can't tell a current disk from an old one, and only the missing voter could have said which it was.
Controllers ship weekly, so a machine that is away for repair would hold up every release.

## Options

| option | verdict |
|---|---|
| Write "stopped cleanly" on the disk | Unsafe. Backups and snapshots of a machine are best taken while it is stopped, so the very disk that comes back old has the mark |
| A random seal on the disk, and a copy with each other voter | Unsafe. It starts on c's word while a is cut off, commits with c, and dies. Its sealed disk is put back, c is gone, and a still has the seal |
| A seal with one witness, for one start | Safe, but the seal adds nothing: the witness may as well keep what the seal stands for |
| **Tell witnesses the last term and log position, for one start** | Chosen. It needs nothing of the disk, so it also works when the restart is onto a new one |

The first three were weighed on paper. The second's flaw is the planted bug `gate-clean-stop-used-twice`.

## How it works

A controller that is stopping shuts its door to Raft, checks that it is a follower, and sends a `CleanStop` to so many running voters that the rest are no
majority: one of three, two of five. Two things follow from that number.

- Every committed entry is with a witness, or was with the member when it stopped. So the cold start's rule holds among just those: back only a log
  as good as the best of them, and only in a later term. If the disk is old and the witness is behind, nobody qualifies, and it waits for the third voter.
- No start of that member gets through the gate without calling a witness. So the witness sees every start, and shows the stop to the first only. A ticket from
  the witness's last answer keeps a notice that was delayed from counting after a later start.

The witness keeps it in memory, so its own old disk can't bring back a stop that has been used.

## Numbers

The review's run, on a shared machine at 5 commits a second: commits resumed by themselves after 5.0 s, which is the restart, and none was refused.

The simulation's trial of clean stops passed 20,000 seeds. Of 3,000, 207 catch a gate that trusts the disk, and 74 a stop that serves twice. One catches
a single witness among five, so a unit test has that case.

## What we got wrong

- **The storm hardly tested it.** With clean stops added to the gate's random storm, 1 and 5 of 20,000 trials caught those two bugs. A member is seldom open there
  beside one that is behind. A fault that aimed at it was no better, and the storm then caught its older bugs less often. Clean stops now have a calmer trial of their own.
- **One roll call was not enough.** `CleanStopTest` stopped a member just after the other had restarted, and found no witness. We take it that the connection
  was still being made. The search now goes on for a second.

## Limits

- The witness must run from the stop until the start. If the leader is the witness and dies meanwhile, the start waits as it would after a crash, though
  the third voter runs. Naming both would be the unsafe second option.
- A start that dies before it has caught up has used the stop.
- A witness forgets all stops when it sees other voters. It looks at each roll call, so it would miss a change and its exact undoing that reached it together. The member must
  also have run meanwhile without once reaching the witness, and then lost its disk.
- A start that an operator forces without the witness is one that it doesn't see. If that member then loses its disk too, before it has
  reached the witness, the old stop still counts. The switches' marks would hold such a cluster. This was only reasoned about.
- A signal can't be refused, so a stop that finds no witness only warns in the log.
