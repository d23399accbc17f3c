# The id that `apply` advised made a change commit twice (3-A6)

**Found by** a model testing the clients.

**How it showed.** A folder had a change with its own `requestId`. The command was interrupted, and the repeat that it advised committed the change again.

**The cause.** The file's id won over a made-up one, and lost against the same id given as a flag.

**The fix.** Among several files, a file's own id always wins.

**The test.** `ManyTenantsIT.aChangeInAFolderKeepsItsOwnIdUnderTheAdvisedOne`.

**The cost.** To override a file's id, give that file alone.
