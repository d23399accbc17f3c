# A folder, repeated under its request id, undid a later commit (3-A4)

**Found by** a model testing the clients.

**How it showed.** A job applied a folder in which one tenant was unchanged. Somebody gave that tenant a deny. The job ran again under its id, and the deny was gone.

**The cause.** For one file, an id or a confirm window forced the commit. For several it did not, so nothing was recorded under the id.

**The fix.** Both ask `CommitOptions.insistOnCommit`. The advice that comes with a made-up id names the files to repeat, and leaves out the unchanged ones.
A repeat whose dry run has become invalid now looks its id up, and no longer says "Nothing has changed" of a commit that was made.

That left whoever repeats the whole folder under the made-up id, as the manual of 0.3.0 said to. If some tenants are unchanged, that id now ends in a checksum of the others' names (`PartialRunId`).
A repeat compares it with the tenants that it is given, and with those that have a commit under the id or differ. It commits for the set that fits. If neither does, it refuses those in doubt.
At first it also called all others unchanged, if those with a commit fitted. A model testing that found that a file which had been added since was then dropped in silence.

**What we didn't do.** Recording a made-up id for unchanged tenants would cost every routine `apply` a record for each tenant. A time in the id would depend on clocks, and a cursor of `watch` is forgotten after 10,000 commits.

**The test.** `ManyTenantsIT.aFolderThatIsRepeatedUnderItsIdUndoesNoLaterCommit`, `aFolderThatIsRepeatedUnderAMadeUpIdUndoesNoLaterCommit` and `aRepeatedFolderGetsItsOutcomeThoughItIsInvalidByNow`.

**The cost.** With an id or a window, a version for every tenant of the folder.
