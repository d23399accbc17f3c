# Nothing warned of the controllers' certificates (3-O10)

**Found by** a model testing the operator's tools.

**How it showed.** Two days before they ended, `cluster status` had no alarm.

**The cause.** It looked only at the agents' certificates.

**The fix.** `CertificateExpiries` adds the controller's own, and those with which the others have connected to it.

**The test.** `CertificateAlarmTest`.

**The cost.** As for an agent, the others go on warning after a renewal until that controller has connected anew.
