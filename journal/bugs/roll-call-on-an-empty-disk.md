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

**That answer does no harm, but the thief could also open the gate.** It had three ways, each of which is closed now.

| the thief | now | test |
|---|---|---|
| Says that it was forced, which the others obeyed | A shut member without a proof must be forced itself. The start waits until every voter that is present is, and `force-start` tells each address that it is given | `StolenCertificateTest.aThiefWhoHasTheMembersAddressTooCannotForceAnEmptyDisksGate` |
| Shows a better log, in which it is the only voter | With fewer than two trusted answers, such a member also waits for the voters that both its own list and its settings name. With three voters or more, an honest start waited for those already | `KnownVotersTest.oneMemberCannotTalkAVoterWithoutAProofOutOfTheOthers` |
| Shows a list of revocations with a higher revision, which hid the true one | Such a member asks for whole lists, and until it has caught up refuses whatever another member has revoked. Its own list lifts no revocation at the others: the first attempt failed this test, because the empty disk passed the thief's list on to the member that knew better | `StolenCertificateTest.norCanItsOwnListHideTheOneThatRevokesIt` |

A thief at a member's address can still keep an empty disk's gate shut, by revoking the others, until it is out of that controller's `--member` list. And if every voter reboots while one has missed the reinstatement of a controller's certificate, that controller needs a new certificate. A member with a proof still follows another's force: it and any
trusted member are a majority of three without force anyway. The test that wanted the roll call unanswered was replaced by the first above, since that can't be had.

**A second reader** made cold starts with one controller of `9aeba45`, added a member, and ran the check under load with old and empty disks. Every start passed the gate,
and no revoked certificate was answered. The bug had shown only once, so [those few starts](../runs/lab-runs.md#a-second-reading-of-the-fixes-of-revocations-and-marks) prove little.
