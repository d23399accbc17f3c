# `cluster upgrade` stopped for an alarm that had only got smaller (3-O11)

**Found by** a model testing the operator's tools.

**How it showed.** The alarm of three agents' certificates became one of two after the first restart, and counted as new.

**The cause.** Alarms were compared as whole texts.

**The fix.** A notice of a certificate's end stops no upgrade. `KnownAlarms` compares any other alarm for many subjects by its kind, and calls it new only if its count has grown. It ignores the source port of an agent that is turned away.

**What we didn't do.** Kinds and subjects in the API would be sturdier. But an upgrade begins on the release before, which sends only texts. We first compared the notices by their counts too,
and then the new notice of a controller's certificate stopped the very restart that took it up.

**The test.** `RollingUpgradeTest.anAlarmThatCountsFewerOrNamesAnotherPortIsOldAndOneThatCountsMoreIsNew` and `noticesOfCertificatesDoNotStopIt`.

**The cost.** It depends on the wording of those alarms. If that changes, the upgrade stops as before.
