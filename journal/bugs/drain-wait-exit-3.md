# `fabric drain --wait` said "nothing has changed" of a drain that it had made

**Found by** a model testing the operator's tools.

**How it showed.** Its token was revoked while it waited, and it exited with 3.

**The cause.** The failure of a poll was passed on as it was.

**The fix.** It says that the item drains, and why it knows no more, and exits with 6.

**The test.** `TrueExitCodesTest.aDrainThatCannotBeFollowedIsNoRefusal`.

**The cost.** None.
