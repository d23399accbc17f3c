# A file that was repeated after the raise to level 6 was refused (3-T85)

**Found by** a model reading the command line.

**How it showed.** `apply --request-id` committed a file at level 5. After `raise-level`, the same command exited with 3, which says that nothing has changed.

**The cause.** Below level 6 the command sends the rules, and from then on the file. To the cluster those are two changes. Later raises don't alter the request.

**The fix.** If the id is taken, and the version that it made has this file, the command sends what it sent then. The cluster's fingerprint still decides.

**The test.** `ApplyLevelTest.aFileOrFolderThatIsRepeatedAfterTheRaiseGetsItsFirstOutcome`, against a stand-in for the controllers.

**The cost.** Three reads before a file is refused for its id.
