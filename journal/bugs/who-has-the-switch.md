# An agent misjudged whether it had a successor (S5, S6)

**Found by** the review of `9aeba45`.

**How it showed.** A new agent was killed between storing its generation and becoming master. At the switch's next restart the old one
exited with 0, and the switch stayed blank (S5). And a paused agent woke after its switch had restarted and a successor had served
from an emptied folder. It took the switch back, and restored the rules of an older epoch (S6).

**Cause.** One comparison of numbers stood for both "a successor serves" and "nobody else has written". A higher generation on the disk
shows only that a successor began. An equal one shows nothing once the disk's count and the switch's have both been lost.

**Fix.** Each agent has a random name, puts it on its generation lines, and holds a lock on a file of that name (`Presence`).

| an agent that comes back finds | and so |
|---|---|
| a later agent whose lock is held | exits |
| other agents' lines, and no such lock | serves, and puts nothing back from memory |
| no other line, but an agent has been master of the switch, with a generation, a mark or an instance that this one never knew (`Tenure`) | exits |
| its own line gone, or a newer mark, and no more | serves, and puts nothing back |

Saved flows that are no newer than its memory [are mended from it](saved-flows.md) all the same.

It looks at the disk again after it has stored its generation. Before, it outbid a successor that came just after its first look.

A second line for "I am master" was considered and not built: the successor can die after that one too.

**Tests.** `SuccessorTest` and `FenceFileTest`. Both scripts of the review exit 0 on both kinds of switch.

**Cost.** The line is `generation 5 to NAME`, which the release before reads as it does its own. The data folder must allow file locks.
A reconnection reads the file once more. After an abandoned upgrade, the next restart of the switch is refilled by the controllers
and not from memory. A successor that holds no lock in this folder, because it has another or is of the release before, can't be seen to
have died, so the old agent yields to it as it would to a demotion.

**A second reader** made the only agent exit. It lost its connection while it wrote the mark of a release from quarantine, and took that mark for a successor's. The mark
is now noted before it is written (`MarkTest`). Restores, emptied disks and reboots were only read through, and showed no other way but with three faults or a disk that is put back under a running agent.
Both scripts still exit 0.
