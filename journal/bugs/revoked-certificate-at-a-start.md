# A revoked certificate was let in at every start (A1)

**Found by** the review of `9aeba45`.

**How it showed.** The holder of a revoked controller's certificate kept dialling the ledger's port. While the controllers restarted it was
answered, and the new leader took its record, which stored an admin token of its choosing.

**Cause.** The list of revoked certificates was empty until the ledger had caught up, which needs that port. No call there asked who made it.

**Fix.** `Callers` decides for every call at the ledger's port, and the peers' port asks it too.

- The list is kept in a synced file, which is read before a port opens. Until the ledger has caught up, the list with the highest revision counts: the
  file's, the replayed log's, or one from a roll call. So an empty disk learns it, and a stale one can't shut out a reinstated member. The gate ignores the roll call that changed the list.
- The caller's name must be on this member's roster, or among the voters that a roll call named in the last 5 s. The second is for a member that was away while its leader was added.
- Its certificate must be one that the process at that name's address says it has had. That also stops a replaced certificate whose revocation was lost
  in a restore. The first release says nothing of its certificates, so any with its name counts for as long as it runs.
- An answer from a revoked certificate, or from another name's, is dropped.

**Tests.** `StolenCertificateTest`. With the file, the passing on of lists and the check of callers taken out, three of its five fail. The others guard renewals and stale lists.
The review's script is now answered by no controller, and gets no token.

**Cost.** A roll call carries the certificates' numbers. A member's calls are refused for one round trip after it restarts with a new certificate, and for as long as
its own ledger address can't be reached from a member that has never heard it. A member that was away while all the others were replaced must be restarted with their addresses.

**Not chosen.** The union of all lists would never forget a reinstated certificate. Comparing a caller's certificate with the one that its port shows fails after a renewal, when the two connections differ in age.

**A second reader** ran 62 of the ledger's tests of members, starts, old disks and snapshots once with TLS on, and all passed. Two renewals did shut a true member out for good.

- A controller was renewed while it ran, and its old certificate revoked. The others dropped its answers and dialled again, but resumed the TLS session, which shows the old certificate.
  Those who dial a controller now resume no session, so each reconnection costs a full handshake. `StolenCertificateTest` has the case.
- A listener restarted with a new certificate, 30 ms away. The roll call that would have learnt the certificate was cancelled with the refused call that caused it. `ReplicatedLogTest` has the case.
