# A folder, repeated under its request id, undid a later commit (3-A4)
<!-- topic: Bugs -->

**Found by** a model testing the clients.

**How it showed.** A job applied a folder in which one tenant was unchanged. Somebody gave that tenant a deny. The job ran again under its id, and the deny was gone.

**The cause.** For one file, an id or a confirm window forced the commit. For several it did not, so nothing was recorded under the id.

**The fix.** Both ask `CommitOptions.insistOnCommit`. The advice that comes with a made-up id names the files to repeat, and leaves out the unchanged ones.
A repeat whose dry run has become invalid now looks its id up, and no longer says "Nothing has changed" of a commit that was made.

**What we didn't do.** Recording a made-up id for unchanged tenants would cost every routine `apply` a record for each tenant.

**The test.** `ManyTenantsIT.aFolderThatIsRepeatedUnderItsIdUndoesNoLaterCommit` and `aRepeatedFolderGetsItsOutcomeThoughItIsInvalidByNow`.

**The cost.** With an id or a window, a version for every tenant of the folder.
