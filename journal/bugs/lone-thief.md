# A stolen controller was obeyed alone, and had the true ones refused (K12, 11-N20)
<!-- topic: Security -->

**Found by** earlier reviews, and listed again by a tester who read the manual.

## One address and an empty disk (K12)

**How it showed.** Such an agent obeyed a revoked controller, since it is in just the state of a new agent in a cluster of one.

**The fix.** Of [the places that could tell the two apart](second-controller-vouches.md#why-the-agent-with-one-address-stays), the certificate is the only one that the thief can't change and that needs no flag. `hitless certs` now notes in a controller's certificate that its folder has other controllers', and no agent or hub obeys such a one alone.
Demanding `--lone-controller` would close more, but stops every cluster of one at its upgrade.

The note is X.509's extension for a comment. In the subject, 0.9.0 would not know the holder, and among the alternative names its renewal would take it for a host.

**The cost.** One controller that runs with a certificate from a folder of several needs `--lone-controller` at its agents.

## One controller's word (11-N20)

**How it showed.** Before its revocation, a thief could call the true controllers revoked. Agents then never listened to those again, so nobody could take it back.

**The fix.** A certificate that one controller has named is only *accused*. Its holder keeps its stream, vouches for nobody, and is obeyed only on another's signature of a challenge that was drawn after the accusation. That signature acquits it. A second controller's word makes the revocation certain.

**Turned down,** on paper: ignoring one controller's word. The revocation is answered once an agent has confirmed it, so that word must end the thief's lease at once. And receipts and restores rely on what an agent has heard from only one.

**The cost.** A thief can make agents ask for signatures. Two thieves vouch for each other until an agent has heard two true controllers, where one was enough.

**The tests.** `StolenControllerTest` and `CertsCommandTest`.

## What is left

Certificates of earlier releases lack the note, and so does the first controller's until it is renewed.

A client with one address still sends its token. It could demand a second controller's signature, but `cluster status` and `force-start` must work when there is no second one, and a thief would say just that. This was not built.
