# `certs` signed with the key of a replaced authority (3-O7)

**Found by** a model testing the operator's tools.

**How it showed.** After the authority was replaced, a renewal in the old folder exited with 0. Two seconds after the files were copied, no client reached a controller.

**The cause.** `Authority` paired the first certificate of `ca.pem` with `ca.key` unchecked, and a running node took up any certificate that matched its own key.

**The fix.** `certs` uses the authority that belongs to the key, or refuses. A node keeps its certificate until `ca.pem` vouches for the new one, and looks again when any of the three files changes.

**The test.** `MutualTlsTest.anAuthorityThatWasReplacedIssuesNothing`, `ofTwoAuthoritiesTheOneWithTheKeyIssues` and `aCertificateIsTakenUpOnlyOnceAnAuthorityVouchesForIt`.

**The cost.** None.
