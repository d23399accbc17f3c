# A planted bug was only half planted

**Found by** the project's own check of the planted bugs.

**How it showed.** At `0eff9149` no seed of 1,000 caught `worker-result-for-an-older-policy`. At `9aeba45` one of the first 150 had.

**The cause.** Its file has two replacements under one line of `file`, and `Patch` dropped the second without a word. What was left shows only when a change
is worked out on top of a commit that fails, and another then takes that version. Seeds reached that by luck, and fixes of the core had shifted them.

**The fix.** `Patch` refuses such a file. The bug is planted whole, with the same 1,000 seeds. The half is a planted bug of its own, `draft-of-a-failed-wave`,
and `SilentSwitchTest.aChangeThatFollowedAFailedOneIsWorkedOutAgain` aims at it.

**The test.** `PatchTest.failsLoudlyIfAReplacementNamesNoFile`.

**What failed.** The first guess was that the simulation lacked a check of a step's version. With one added, nothing more was caught, so it was taken out.

**A second reader** read the change, and ran no seeds. `Patch` now refuses any line of `-` or `+` that no replacement has taken.
