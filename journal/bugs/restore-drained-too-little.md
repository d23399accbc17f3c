# A restore collected a version whose packets a spine still held (3-O5)

**Found by** a model testing the operator's tools.

**How it showed.** The lost version used the underlay, and the backup had none. A spine without rules was paused for 5 s, and the 120 probes that it held were dropped.

**The cause.** `RestoreAttempt.drain` followed packets over all switches only if the restored fabric had labels. The lost history's are the ones that matter.

**The fix.** That test is gone: it always follows them over all switches.

**The test.** `RestoredUnderlayTest.theLostRowsAndRoutesStayWhileASwitchWithoutRulesMayHoldTheirPackets`.

**The cost.** A restore of a fabric without an underlay can take up to 12 s longer.
