# A revoked controller took a switch over (K12)

**Found by** the review of `9aeba45`.

**How it showed.** A stolen controller was removed and its certificate revoked. An agent restarted while the true controllers were silent for 8 s. It dialled
the thief from its flags, dropped the others on the thief's word, and wrote the thief's rule.

**Cause.** Only controllers knew the list of revoked certificates. And the first list of controllers that an agent heard replaced all others.

**Fix.** From level 5 controllers tell agents the list, and agents keep it on disk and refuse those certificates. The thief is a trusted controller until it is revoked, so it must not be able to prepare:

- Whatever any controller names is refused, at any revision. Had the highest revision counted, the thief could have sent a huge one in advance.
- Only a whole list of a later revision reinstates. A ledger that is held since it may have lost records sends no whole list.
- An address is dropped only on its own word or on that of two others, so one thief can't keep an agent from hearing of the revocation.
- What a controller says of its own certificate is ignored, since one that was reinstated may still be catching up.

**Tests.** `StolenControllerTest`, `AgentsHearOfRevocationsTest`, and `KnownAgentBugsIT` with real processes. With the refusal and the second witness taken out, three of the first one's six fail.
In the review's script the thief now writes nothing, and the true cluster's next commit is `IN_FORCE`.

**Cost.** Each new stream carries the list, 19 bytes for each certificate. Each revocation is a message, an empty file and two syncs on every switch. Neither was measured at full size. An agent of a cluster that has shrunk to
one controller goes on dialling those that left. A thief can make agents refuse the true controllers until those get new certificates.

**That left** an agent that was never told, and hears only the thief. Now [a second controller must vouch](second-controller-vouches.md). Clients still don't know the list.

**A second reader** looked for honest controllers that agents would shut out. Under load, a certificate was renewed and the old one revoked, another was revoked and reinstated, and a member
was replaced: every switch stayed reachable or came back, and no probe was lost. Reading found that [a restored ledger couldn't reinstate](reinstated-and-revoked-again.md). A new authority was not tried.
