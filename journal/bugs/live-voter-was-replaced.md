# A voter that had run all along was replaced (LG6)

**Found by** a tester, on release 0.9.0.

**How it showed.** A voter's peer port was blocked for the spare's time, while it answered roll calls. It was then paused for 3 s, and was removed.

**The cause.** Its time was counted by heartbeats alone. An answer only put the step off.

**The fix.** `DownTimes` counts no further back than the last answer to a roll call. It costs nothing.

**The test.** `DownTimesTest.aVoterWithoutHeartbeatsIsDownOnlySinceItsLastAnswer`.
