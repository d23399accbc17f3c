# After a stall of the ledger, an owner took no commit for four times as long (C3)

**Found by** the review of `9aeba45`.

**How it showed.** Four commits began as the ledger stalled for 20 s, and their switch died. Their owner then answered 503 to everybody for 77 s.

**The cause.** A wave counted as stuck, and left the queue's window, only after four times what its begin had taken.

**The fix.** That time is 2 s at most.

**The test.** `WindowTest.wavesThatAStallOfTheLedgerDelayedHoldUpNobodyForLong`.
In the case that first showed it, the commit took 1 s.

**The cost.** On a machine so starved that a prepare takes over 2 s, more waves are let out at once than before.

**A second reader** read the change and ran its test, and found nothing.
