# A rollback returned to a dead link, or lost its ports' interfaces (3-T98)

**Found by** a model reading `hitless rollback`, and then shown on real processes.

**How it showed.** A version's explicit path had lost a link since. Its rollback went back there, or was refused if the link had lost its carrier, though another way worked. And while that path drained, the rollback took other paths, but gave a returning port to whatever had its number, so a stranger got the tenant's packets.

**The cause.** Only a drain made the command compile other paths. It then sent an ordinary commit, and [only a rollback](restore-served-a-stranger.md) gives a port its last interface.

**The fix.** From level 9 that commit names the version too, and the ledger notes it as a rollback on other paths. A link that is down is then a reason for other paths as well.

**The tests.** `FileCommitTest.aVersionThatComesBackGoesAroundALinkThatHasDiedSince`, `CommitRequestsTest.aRollbackMayBringOtherPathsOnceTheLevelIsRaised` and `AttachedPortsTest.aRollbackOnOtherPathsBringsItsPortsBackToo`.

**The cost.** `rollback` always reads the links that are down, and two policies while there are any. One on other paths that is repeated by its request id across the raise is refused as another change.

**A second model** emptied a tenant by `rollbackTo` with `replace` and `source` but no `put`, which is now refused again. The version that such a request names is not looked up: it does what its `put` says.

**Release 0.7.0** looks that version up, and refuses other attachments than it had, since any change could otherwise get a rollback's treatment of ports (`NetworkCommitTest.aRollbackOnOtherPathsBringsTheAttachmentsOfItsVersionAndNoOthers`).
A waypoint on the underlay with a link that is down or drains is chosen again too (`FileCommitTest.soDoesOneOnTheUnderlayWhoseWaypointIsCutOff`).

**It undid two files (G2).** The command passed over a version whose new paths gave the present rules. That is right after a repeated `apply`, but a file that only avoids the dead spine gives those rules too, and the file before it was then undone as well.
A version is now passed over only if the next has the same file and blocks (`NetworkFilesIT.aRollbackUndoesOnlyTheLastFileThoughItsPathsMustStay`). Comparing with the *present* file would have let a second `rollback` make the same mistake.

Rules without a file, and an automatic rollback, come back exactly as they were.
