# During a drain, a rollback made a stateless version tracked (3-T43)

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** Release 0.3.0 had compiled a file as stateless. After an upgrade and a drain, a rollback to it was tracked, and the server's data stalled on an open connection.

**The cause.** A version whose paths drain comes back as its file, compiled by today's rules.

**The fix.** It is compiled without tracking if that version had none. If its attachments would change, it is not moved, and the controller judges the plain rollback.

**The test.** `FileCommitTest.aVersionThatWasStatelessStaysSoOnOtherPaths`.

**The cost.** None.
