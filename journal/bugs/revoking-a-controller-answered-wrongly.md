# Revoking a controller's certificate got wrong answers (TC6, TC7)

**Found by** a tester, at `879a69dc8`.

**How it showed.** The command was refused whenever the client picked the controller that used the certificate, and stayed refused under that request id.
And a repeat after a reinstatement ended with exit code 4, and blamed a healthy voter.

**The causes.** That controller's refusal was final, though any other would have done it. A replayed answer still waited for the other voters to have the revocation.

**The fix.** Unless it is the only member, that controller tells the client to ask another. A replay waits for nothing if the certificate is no longer on the list.

**The tests.** In `CertificateRevocationTest`, `aControllerDoesNotCutItselfOff`, which expected the 409 before, and `aRevocationThatIsRepeatedAfterAReinstatementGetsItsFirstAnswer`.

**The cost.** A command that names only that controller now ends with 4 after its 30 s, and not with 3 at once.
