# An invalid commit got a 503 in place of its refusal (U13)

**Found by** [the last check of 0.3.0](../runs/last-check-of-0.3.0.md), in runs 53003 and 52009. That record called it mended, but the build with the mend never landed.

**How it showed.** While one commit waited for a silent switch, another that was invalid, or had an outdated `baseVersion`, got a 503 each time it was sent.

**The cause.** Such a commit waits, since the earlier one may bring what it lacks. That wait had no end but the 503, and also took in commits that no other could help.

**The fix.** A commit whose `baseVersion` is not ahead of its tenant doesn't wait so. If it is outdated and a wave is open, it is refused at half its time. Any other is judged once more at its deadline, and refused for what is still wrong.

**What is left.** An invalid commit whose whole time passes behind one open wave is never judged, and gets a 503. Beside a silent switch that wave lasts about 3 s.

**The tests.** `RefusalBehindOthersTest`, which failed without the fix.

**The cost.** One read of the ledger for a commit that waits so.
