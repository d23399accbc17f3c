# An old copy undid a file that was read from the API (3-A9)

**Found by** a model testing the clients.

**How it showed.** A tool read a file as JSON, added a deny and applied it. An earlier copy from `get --source` was then accepted, and removed the deny.

**The cause.** A stored file keeps its copy's mark, and the API handed that on. So the tool's file passed for an edit of the same copy.

**The fix.** The API and `get --source -o json` take the mark out, also of files that are stored already. Below level 6 the API leaves it in, since the command line checks copies there.

**What we didn't do.** Keeping the copy's number in the provenance needs a format level, and would not help stored files.

**The test.** `ManyTenantsIT.aCopyDoesNotUndoAFileThatWasReadAsJson`.

**The cost.** None.
