# Testing 0.6.0 again

Six more models tested real processes on a busy machine, with scripts of their own that are not kept here. Three found 13 bugs at `1099fa37`, four of them regressions of 0.6.0's earlier fixes.
Three then read the later fixes, and found 12 more, seven of them regressions. The fix of [3-T97](../explicit-paths-moved-back.md) was taken out for one of those.

See also [the verdicts on the promises](promises-of-0.6.0.md), [the main job](main-job-of-0.6.0.md), [the third reading](third-reading-for-0.6.0.md), [the old scripts](scripts-of-the-finds.md) and [the fresh seeds](../seeds-that-the-judge-got-wrong.md).
The main job from 0.3.0 passed again at `9e4daca6`, with 756 commits and 178,678 packets.

**Only read by a tester:** the fixes of backups, of a laggard's word (K12), moved links, mirrors, the store of fragments, the wait for guards, ports at a restore, detours in a sweep, the rows kept for rollbacks,
floods before an undo, `trace` without BFD, and 3-T104. Nobody tried to break the mends of the 12, beyond running the scripts that had shown them.
