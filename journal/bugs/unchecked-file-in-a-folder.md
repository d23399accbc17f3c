# A file that could not be checked didn't stop its folder (3-T84)

**Found by** a model reading the command line.

**How it showed.** An invalid change got no answer to its dry run in time. The folder's other files were committed.

**The cause.** Only a refusal as `INVALID` stopped a folder. It is the sibling of [3-T34](invalid-file-behind-a-conflict.md).

**The fix.** An unknown outcome of any check stops it too, with exit code 4. A refusal now says that nothing has changed *in this run*, since a repeat may follow one that committed.

An invalid file also passed for a repeat if its request id had made *any* version of that tenant. The command now sends it, which changes nothing under a used id, and believes the cluster's fingerprint.

**The tests.** `ApplyLevelTest.aFileThatCannotBeCheckedStopsItsFolder` and `ManyTenantsIT.aFileThatWasMadeInvalidStopsItsFolderUnderAUsedId`.

**The cost.** One tenant that gets no answer for 30 s holds back the others of its folder.
