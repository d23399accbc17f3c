# A removed voter completed a cold start without its successor (3-L1)

**Found by** a model testing the ledger.

**How it showed.** While c2 was down, c4 replaced c3, and c3 was started again with an empty folder. c1 lost its disk while c4 was paused.
c1, c2 and c3 then started from c2's log, and three acknowledged commits were gone.

**The cause.** The gate took the voters from the best log that answered, and waited only for two or more other names, since it takes two *additions* to hide a
commit. But a removed voter's disk may be emptied, so one lost disk made a majority of the old voters forget the change.

**The fix.** If a majority of the voters can't vouch for its disks, one silent name is waited for too: any beside an empty log, and otherwise one that the log has neither as a
listener nor as removed. Roll calls carry each `--member` list, since the voter that missed the change has an old one. An empty member with `--join` doesn't count for a founder.

**What we didn't do.** Waiting for every silent name would make each loss of power need an operator until all lists are updated. So one case is left: the removed voter and
another both get *old* disks, from when the successor was a listener or a removed name. If no list names the successor, only `--join` shows the change. [A later fix](founders-start-alone.md) took both up.

**The test.** `OutdatedMembersTest.aRemovedVoterDoesNotCompleteAColdStartWithoutItsSuccessor`.

**The cost.** A cold start also waits for a listed controller that was never added, and beside an empty disk for a dead listener or a removed controller that is still listed. Correct the lists, or force it.
