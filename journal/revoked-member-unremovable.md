# A revoked controller that still ran could not be removed

**Found by** a tester, who followed "revoke before you remove".

**How it showed.** `cluster remove c3` got a 503 for as long as c3 ran. A thief at c3's address could block it in the same way.

**Cause.** A member that is connected is first asked to hand its shards over, and a failure of that ended the removal.

**Fix.** The removal goes on, and the shards fail over. It is still refused if it would cost the majority.

**Test.** `MembershipApiTest.aMemberThatCannotHandOverIsRemovedAllTheSame` fails without it.

**Cost.** An honest member whose handover fails is removed with its shards, as if it had died.
