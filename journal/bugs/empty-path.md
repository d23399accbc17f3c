# `apply -f ""` applied the working folder (3-A13)

**Found by** a model testing the clients.

**How it showed.** With a variable unset, every file under the working folder was committed.

**The cause.** To Java the empty path is the working folder.

**The fix.** Every command refuses an empty path or id, with exit code 2. An empty `--request-id` used to become a random one.

**The test.** `TrueExitCodesTest.aVariableThatIsNotSetNamesNeitherTheWorkingFolderNorANewId`.

**The cost.** None.
