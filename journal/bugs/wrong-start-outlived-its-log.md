# One disk of a wrong start erased the newer disks of a majority

**Found by** a model reading `ForkDetector`. It was then shown with real members in one process.

**How it showed.** Three controllers were started on old disks by mistake, and ran until their logs were purged. Two got their newer disks back. The third was elected, and its snapshot replaced their commits.

**The cause.** A best log that no longer showed the term at the others' last entry counted as their continuation. Also, a cold start skipped no terms if its clock was behind them, so two histories could share a term.

**The fix.** The start waits for a choice unless the best log shows that it continues the majority's. A clock that is behind skips 2,000 to 62,000 terms.

**The tests.** In `LostHistoryTest`, the purged case of `oneDiskOfAWrongStartDoesNotEraseTheNewerDisksOfAMajority`, and `aColdStartSkipsTermsThoughTheClockIsBehindThem`, which tries only the arithmetic.

**The cost.** A majority of disks that are merely old now needs an operator too, if they are from before both a cold start and the survivor's log. The message says to empty them.
