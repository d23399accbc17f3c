# A revoked controller that still ran could not be removed

**Found by** a tester, who followed "revoke before you remove".

**How it showed.** `cluster remove c3` got a 503 for as long as c3 ran. A thief at c3's address could block it in the same way.

**Cause.** A member that is connected is first asked to hand its shards over, and a failure of that ended the removal.

**Fix.** The removal goes on, and the shards fail over. It is still refused if it would cost the majority.

**Test.** `MembershipApiTest.aMemberThatCannotHandOverIsRemovedAllTheSame` fails without it.

**Cost.** An honest member whose handover fails is removed with its shards, as if it had died.

**A second reader** removed a revoked member that still ran, a thief, and a revoked leader under load. A removal that would cost the majority was still refused, and no commit or probe was lost.
The only member that has not handed over can now be removed too. Commits then waited about 6 s, and none was refused. [The runs](../runs/lab-runs.md#a-second-reading-of-the-last-four-fixes).
