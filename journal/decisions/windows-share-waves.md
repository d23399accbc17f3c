# Commits with confirm windows share waves
<!-- topic: Overload and recovery -->

**The problem.** One tenant sent 50 one-rule commits a second for 25 s, each with a confirm window. All came into force, but the median took 58 s, and they were made at 3 a second while the line was long.
We ran it again on eight crowded cores: 4 to 25 a second, a median of 42 s, and 4,696 repeats after a 503.

**A wrong guess.** We expected the owner's thread to be busy with the long line. Half of its work was walking that line, but it used only 17% of a core. Another tenant's lone commits took 180 ms in that run, and even ten commits a second, with no line to speak of, were too many.
Each commit had a wave of its own, so the rate was one over a wave's latency, and followed the load on the machine.

**Why they shared none.** A window [keeps what its commit deletes](../bugs/way-back-taken.md), so that the rollback has room. A version in the middle of a wave never gets room, so there might be nothing to keep.
That is only so if the commit deletes what an earlier step of the same wave has put. If all that it deletes is in the committed policy, the way back lies within the committed policy and the wave's result, and both hold their room and attachments until the commit.

**What was built.** A commit with a window now joins a wave unless it deletes or replaces what that wave has put (`WavePlanner.lacksWayBack`). The ledger already took the window from a wave's last step, in 0.2.0 too, so no format changed.
The simulation demands that nothing is kept for a rollback that the tenant didn't have (`WAY_BACK_HAD_ROOM`), and a planted bug breaks that.

**The same load again** had all 50 commits a second made, a median of 88 ms, a slowest of 230 ms and no 503. The cores were less crowded then: the other tenant's median was 63 ms, which would have allowed about 16 waves a second.

**Tests that changed.** Two used windows to make commits that share no wave. In `LateCommitTest` each now replaces the rule of the one before. In the queue's trial each takes all of a wave's budget for checking. Their rates and demands are as they were.

**What is left.** Commits with windows that each undo the one before still go one wave at a time.
