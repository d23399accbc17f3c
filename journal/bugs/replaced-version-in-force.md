# `status` called a version in force after its rollback

**Found by** a model testing the rollouts of 0.4.0, which saw it once.

**How it showed.** After an automatic rollback, `hitless status TENANT ID` printed "version 2 is in force". So did an `apply` that was repeated under its id. It happened every time, after any later commit.

**The cause.** The API's `IN_FORCE` means this version or a later one, and the command line dropped the second half.

**The fix.** The owner's answer has always had the version in force. The API now passes it on as `replacedBy` if it is later, and the command line says so. The exit code stays that of the commit.

**The test.** `CommitApiTest.aCommitThatHasBeenReplacedNamesTheVersionInForce`.

**The cost.** None.
