# Clients ask the other controllers whether one is revoked
<!-- topic: Security -->

**The problem.** A client sent its token to any holder of a controller's certificate at an address that it knew, even with each ping. So a stolen controller went on collecting tokens after its revocation, and could draw all commits by claiming every shard.

**The choice.** Pings carry no token. Each names the certificates that the other addresses have shown, and the answer says which of those are revoked. A certificate gets the token once a ready controller of another name has cleared it.
Failing that, it gets it once all other addresses have been asked and none has objected. The token is added only when the call's connection is known, since gRPC may have dialled again.

| option | why not |
|---|---|
| Demand a second controller's word, with no exception | A client that reaches one controller of a healthy cluster would stop. So would one whose list has only one member left |
| Fall back on a countersignature, as agents do | It would be a call without a token that costs every controller a read of the ledger and a signature. Controllers of 0.6.0 and lone ones can't give it, and a thief would claim to be one of those |
| Believe any objection | A thief would shut the client out of the true controllers |

These were weighed by reasoning. A controller of 0.6.0 ignores the question, and so clears every certificate.

**What is left.** A client with one address, or one that has never reached a true controller since the revocation, still sends its token to the thief. A client that is idle pings every half second, and may be that late.

**The cost.** A new client's first call waits for a second controller's handshake and one more ping. If all other addresses swallow packets, it waits 5 s for their pings to time out. Neither was measured.

**The tests.** `RevokedControllerTest`, and `CertificateRevocationTest.aPingSaysWhichOfTheGivenCertificatesAreRevoked`.
