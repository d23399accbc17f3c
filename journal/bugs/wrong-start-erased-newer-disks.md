# One disk of a wrong start erased the newer disks of two

**Found by** a tester. [The fix of L8](terms-used-twice.md) had made it certain; at `9aeba45` it depended on who had seen more elections.

**How it showed.** All three started from reverted volumes, and the cluster was held. The operator found the newer disks of two, and started from those, as the runbook said.
The third won, and five acknowledged commits were overwritten with no message.

**The cause.** A cold start skips terms, so any disk of the wrong start has the best log.

**The fix.** In a roll call a member names the last terms of its log. If a majority end in entries that the best log lacks, from before a skip, nobody passes, and all say which
folders to choose between (`Forks`). Force still takes the best log. The runbook now says to empty a folder that has no newer disk.

**The test.** `LostHistoryTest.oneDiskOfAWrongStartDoesNotEraseTheNewerDisksOfAMajority`, which failed without it.

**What it cost.** A new field of the roll call, which `9aeba45` ignores and doesn't give. Two crashes of all controllers in a row, the second just after the first election, could leave a majority with
entries that were never committed. That start then waits for an operator too.

**Limits.** One newer disk of three looks like a deposed leader's, whose last entries Raft must drop. And nothing is noticed once the best log has been purged past that point. There only the runbook's step protects.

**A second reader** reran the tester's case: all three waited, and had the acknowledged version once the third was emptied. But a third that was left running still erased the other two,
since a member named its terms only until its gate was open. It now always does, and the test's second case failed before that. Five pairs of crashes of all controllers, the second during
the election and two pairs beside `9aeba45`, left nobody at the gate.

**A third reader** [could not break that](../runs/lab-runs.md#after-the-last-fixes) with the wrong start's leader left running, a staggered start or 40 changes of leader, but by reading a member names only 32 terms, so nothing is noticed once that many have begun beyond the end of the newer logs.
