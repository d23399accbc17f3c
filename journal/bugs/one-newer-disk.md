# The disks of a wrong start erased a single newer one
<!-- topic: Bugs -->

**Found by** reading the runbook, which told the operator to beware of it. A start from old disks skips terms, so its logs outrank the newer ones that were left aside. `ForkDetector` waited only if a
majority had parted from the best log. One newer disk was overwritten, and copied first only if it was more than eight entries ahead.

| option | result |
|---|---|
| Wait for any member that has parted from the best log | Every deposed leader with an uncommitted entry has, so an ordinary restart would need an operator |
| Wait if it is more than eight entries ahead | A guess, which erases a short history without even a copy |
| **Wait if its log outranks the one that an unproven start went on from** | Chosen |

Only an unproven start skips terms now, and it has all voters present and takes the best of their logs. So a voter's log that is better than the point before a skip was not there. That voter waits, and so do the others
unless most of them can vouch for their disks. A snapshot that crosses a skip doesn't show where the histories parted, so the member keeps a copy before it takes one.

**The test.** `LostHistoryTest.norDoTheDisksOfAWrongStartEraseTheOnlyNewerOne`, with the others running and in a cold start. It is one commit ahead, and gets that commit back.

**It can wait needlessly** in two cases, and then the operator empties that one folder. A leader that ran on through the others' reboots may append an entry after the roll call, and die before that is replaced. And 0.6.0 skips
at every cold start, so a dead leader's last entries look the same if it stays away through one.
