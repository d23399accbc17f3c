# `cluster hold` during a restore said that it had worked, and held nothing

**Found by** a tester of the operator's tools.

**How it showed.** A confirmed restore waited for a paused switch. `cluster hold` exited with 0. The switch woke, the restore rewrote all switches and ended the hold, and commits were taken.

**Cause.** A hold that is on keeps its cause, and a restore ends its own.

**Fix.** The call is refused while a restore is under way. The refusal is decided before the record, so no format changes.

**Test.** `DistrustTest.aHoldIsRefusedWhileARestoreIsUnderWay` fails without it.

**Cost.** None. A confirmed restore still can't be stopped.

**A second reader** saw the hold refused by the first script, and at each of three controllers, of which one had been paused through the confirmation. One gap is left at `0832bd5d`: while a confirmation is still revoking tokens, a hold at another controller is answered with success, and the restore then ends it. The two calls overlap, so it reads as a hold before the confirmation.
