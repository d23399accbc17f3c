# A pause just after a start ended a time-out early (U14)

**Found by** seed 5300328 of the simulation.

**How it showed.** A commit with 53 ms was refused as timed out after 9. The record of that run called it mended, but that build never landed.

**The cause.** An owner dates a forwarded deadline by clock readings, and took the quickest echo of its own to have come within a second. After a pause the only echo is older, and deadlines were early by the rest.

**The fix.** Only the true upper bound dates a deadline. While the two bounds are over a second apart, the commit is passed over and its sender repeats it, as before the first echo.

**The test.** `PeerClockOffsetTest.anEchoFromBeforeOurPauseMakesNoDeadlineEarly`.

**The cost.** Two controllers pass each other no commits until their readings have once made the round trip within a second.
