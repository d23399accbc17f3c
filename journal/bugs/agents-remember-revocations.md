# A restore brought an agent's revoked certificate back (K11)

**Found by** the review of `9aeba45`. [The first fix](restore-revived-tokens.md) left it.

**How it showed.** The restored ledger had the backup's list, so a certificate that was revoked since was valid until an operator thought of it.

**Cause.** No record of the revocation was left.

**Fix.** From level 5 [every agent keeps the list](revoked-controller-took-a-switch.md). A held ledger asks each what it has besides. `LostRevocations` revokes again what the agents of over half of the fabric's switches
name, and at least two. It looks four times a second, and once more before a restore is confirmed. An agent's word isn't signed, so a lower number would let a few stolen keys revoke everybody.

**Tests.** `AgentsHearOfRevocationsTest.aRestoredLedgerRevokesAgainWhatMostAgentsRemember` fails without the fix. `StolenControllerTest` has the agent's part.

**Cost.** A certificate that was reinstated during a hold was revoked again, [until later](reinstated-and-revoked-again.md).

**Left.** The holder is heard until those agents are, though nothing is written during a hold. It stays valid if they never are, or if the revocation was made at level 4. Refusing every agent meanwhile would leave nobody to ask.
`AgentsHearOfRevocationsTest` shows the first, which has no fix: until another agent speaks, the backup and all that is heard are the same whether or not the certificate was revoked.
The second was [later](receipts-of-revocations.md) narrowed to one witness.

**A second reader** saw a lost revocation come back by itself, after a restore and after a start from old disks. The fix also [undid a reinstatement](reinstated-and-revoked-again.md) during any hold, which is mended.

## Why the rest stays

What is left is a restore that the operator confirms without any of the agents that hold the receipt. Every record of that revocation is then lost or out of reach, so the restored cluster is in the state that it would have had without it.
Only a rule that needs no record can refuse the holder. For tokens that rule exists, since a restore revokes all that the operator doesn't keep by name or by `--keep-all-tokens`.
For certificates it would refuse every agent until it has a new one, so that no switch could be heard and no restore could be planned. Waiting for the silent agents would make a restore depend on switches that may be gone for good. This was reasoned, and nothing more was built.
