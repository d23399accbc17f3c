# A commit was held for another's room until the version that it confirmed was rolled back

**Found by** a second reader of [T5's fix](starved-of-room.md), and then shown in a core.

**How it showed.** A tenant sent a commit up to a second before its confirm window ended, while another tenant's commit was starved of room on that switch. The version was rolled back, though the commit came in time and nothing else was in its way.

**The cause.** Any commit confirms a window. One that put a rule on that switch was held for up to 2 s, and an automatic rollback passes every commit that is held.

**The fix.** No commit is held in the last 2 s of its tenant's window, or after it. We did not exempt the whole window, since a busy tenant that always asks for one would then never be held.

**The tests.** The three cases of `StarvedRoomTest.aHoldDoesNotMakeACommitMissTheWindowThatItConfirms` fail without the fix. Another case guards the hold beside long windows.

**The cost.** A busy tenant whose windows are about 2 s or less is not held, and so can keep the room from a large commit.

**A second reader** read the change and ran `StarvedRoomTest`, and found nothing. It can only let a commit go sooner, and leaves the time of a rollback as it was. It was not tried on real processes.
