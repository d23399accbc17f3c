# Two releases had one version

**Found by** a tester, during an upgrade from `9aeba45`.

**How it showed.** Both builds were 0.1.0. So `switch list` couldn't show which agents were left, and by the documented steps the new archive would unpack over the old one, leaving nothing to go back to.

**The cause.** The format level was raised, and the version was not.

**The fix.** This release is 0.2.0. It cost nothing.

**The test.** `RollingUpgradeIT` requires that the earlier build's jars have another version.
