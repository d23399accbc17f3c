# An agent's certificate ended with no warning (K15)

**Found by** the review of `9aeba45`.

**How it showed.** An agent was still served 20 s after its certificate had ended. At the next restart of the controllers its switch was lost, and none said why.

**Cause.** A certificate's dates were looked at only in a handshake, whose failure nobody logged. A resumed session skips even that.

**Fix.** The three ports for members end a connection when its certificate does, by a stopwatch that starts at the handshake. A refusal for that reason is
logged, at most every 10 s. For 30 days beforehand `cluster status` has an alarm, and there are a metric and an alert.

**Tests.** Both of `CertificateExpiryTest` fail without the fix. The review's script now sees the warning, and the expired certificate is not served.

**Cost.** An operator who ignores the warning loses the switches' commits on the day, and not at the next restart. The same goes for a controller's connections.

**A second reader** renewed the certificates of all controllers and agents shortly before they ended together, and restarted nothing. The alarm came and went, and none of 728 commits failed as the old connections were cut.
