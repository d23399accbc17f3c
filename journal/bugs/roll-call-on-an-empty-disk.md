# An empty disk answered a revoked certificate's roll call (A1)

**Found by** the check under load, after [the first fix](revoked-certificate-at-a-start.md).

**How it showed.** A controller on an empty disk told the holder of a member's revoked certificate who the members were, two seconds before it had the list.

**Cause.** A member's certificate is learnt from its answer to a roll call. So that two starting members wouldn't wait for each other, any certificate with a member's name got that answer.

**Fix.** A new call, `Introduce`, gives only the serial numbers of the callee's own unrevoked certificates. A member that isn't serving yet answers a roll call only if the process at the caller's
address has named the caller's certificate, in either way. The release before has no such call and needs none, since it answers every roll call. The call can't wait for level 5, as an empty disk knows no level.

**Tests.** `StolenCertificateTest.anEmptyDiskAnswersNoRollCallButOfTheProcessAtAMembersAddress` fails without the fix.

**Cost.** A cold start takes one more roll call, 40 ms. A starting member's roll call isn't answered by another starting one that can't reach it.

**Left.** A thief who also has the member's address, and is still in `--member`, is believed by an empty disk that hears nobody else. That can't be fixed: all that the disk holds and hears is the same as when a cluster is founded.
For an old disk it is the same as in a cold start of a cluster that never revoked that member. To hear all voters before answering any would leave each waiting for the others.

**A second reader** made cold starts with one controller of `9aeba45`, added a member, and ran the check under load with old and empty disks. Every start passed the gate,
and no revoked certificate was answered. The bug had shown only once, so [those few starts](../runs/lab-runs.md#a-second-reading-of-the-fixes-of-revocations-and-marks) prove little.
