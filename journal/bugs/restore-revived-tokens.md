# A restore brought a revoked token back, and it made another (K11)

**Found by** the review of `9aeba45`.

**How it showed.** During the hold after a restore, an admin token that had been revoked since the backup read a policy and made a new admin token.

**Cause.** The hold stopped writes to switches, and nothing else. The runbook had the operator revoke tokens again while they already worked.

**Fix.** A token from the ledger is accepted only after `Restoration.requireRevocationsKnown`, which is part of the check that a controller makes every second. It
refuses while the cluster is held, or about to be, for a restore, a forced start or switches that are ahead. It also waits for the agents after a start, as commits do.
Confirming revokes every token that is not kept, each by an ordinary record before the one that accepts the ledger. So it works at format level 4, and a crash in between leaves the hold on.

**Certificates.** A controller's that was replaced, or is no member's, [opens nothing](revoked-certificate-at-a-start.md), whatever the list says. An agent's is heard for its own
switch until it is revoked again, and nothing is written to any switch before the operator confirms. No record of that revocation was left to go by, [until agents kept one](agents-remember-revocations.md).

**Tests.** Both cases of `LostRevocationTest` fail without the fix. The review's script waits for an answer other than 503, and now gives up. Changed to ask once, it gets 503 for both calls.

**Cost.** During such a hold, viewers and operators can't read, and the first admin token is needed. After a start of all controllers with agents missing, other tokens'
first calls wait for up to 3 s. A plain `restore --confirm` now revokes all tokens, which its plan lists.

**A second reader** narrowed what was left. Old disks that lacked only a revocation brought no hold, since no switch had seen that record. From level 5 a revocation has every
switch surveyed, as a change of the fabric does, so each keeps its mark. That costs one survey and one flow for each switch, and such disks now need an operator.
`LostRevocationTest.everyRevocationIsNewsForTheSwitches` fails without it. A revocation that too few switches hear of still leaves no trace. Answering only once they have would refuse revocations while the fabric is out of reach, which [was later accepted](receipts-of-revocations.md).
