# A reinstated certificate was revoked again

**Found by** a tester, in [the fix of K11](agents-remember-revocations.md).

**How it showed.** `certificate reinstate` during an operator's hold got 200. Under four seconds later "the agents" had revoked it again, since "the ledger had lost this revocation". With no hold it stayed reinstated.
Step 5 of a restore has the operator repeat such calls during a hold.

**Cause.** A held ledger sends no whole list, so agents go on naming what it has just reinstated. And an agent kept a revocation under the revision of a lost history, so a restored ledger,
whose revisions are lower, couldn't reinstate it even after the hold.

**Fix.** A controller believes no agent about a certificate that it has itself seen on the list since it caught up. An agent keeps the lowest revision at which a certificate was named.

**Tests.** `AgentsHearOfRevocationsTest.whatIsReinstatedDuringAHoldStaysSo` and `StolenControllerTest.aRestoredLedgerThatHasRevokedItAgainCanReinstateItAtALowerRevision` each fail without the fix.

**Cost.** If a certificate is revoked, reinstated and revoked again, two controllers that lag at the first and the second step make an agent forget it, [unless it also hears one that does not](second-controller-vouches.md#controllers-that-lag).

**That left** a controller that starts later in the same hold. It had not seen the certificate on the list, and revoked it again. Agents also refused a reinstated controller until the hold ended.

**The second fix.** From level 5 the ledger notes its last 1,000 reinstatements, each with its revision, and a held one tells the agents. An agent forgets a revocation that it first heard of before that revision, so it no longer names it.
A note in the ledger alone was turned down: a backup with the note would hide a second, lost revocation. An agent heard of that one at a later revision, and goes on naming it.

**Tests.** `AgentsHearOfRevocationsTest.aControllerThatStartsLaterInTheHoldTellsAgentsWhatWasReinstated` and `StolenControllerTest.aHeldLedgerIsNotToldOfWhatItHasReinstatedUnlessThatWasRevokedAgain` fail without it.

**Cost.** Three new fields, and up to 70 kB in the ledger. An agent that was away from before a reinstatement until after a second revocation is no witness of the second.

**A second reader** restored a backup that noted a reinstatement, and the agents brought back the second revocation that it lacked. Two certificates that were reinstated during that hold stayed so,
through a restart of all controllers and the confirmation.
