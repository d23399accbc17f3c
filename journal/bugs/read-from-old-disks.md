# A read was answered from disks that may be old
<!-- topic: Bugs -->

**Found by** seed 71003374, on the day on which a start without proofs came to be held.

**The symptom.** A commit had been acknowledged. Two of three controllers then started from disks that lacked it, while the third, which had lagged, ran on. A lookup that the third had taken a millisecond earlier
was answered with "not found", during the hold. The manual promises a 503.

**The cause.** Only the API looked at the hold, and only as a call came in. The owner's read waited for the new leader, applied the record of the hold, and answered all the same. A controller that lags lets calls in likewise.

**The fix.** After that wait the owner drops a read if the ledger is unproven. The controller that took the call sends it again, and answers with a 503 that names the hold if its deadline comes first.
We did not have the simulation ignore answers that come after the ledger has gone back, since this one was false.

**The test.** `UnprovenStartTest.aReadIsNotAnsweredFromDisksThatMayBeOld`, for a lookup and a status. Both fail without the fix.

**The cost.** One look at a field for each read.
