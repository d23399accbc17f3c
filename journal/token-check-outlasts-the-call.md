# A 503 came seconds after `timeoutMs` (U8)

**Found by** the review of `9aeba45`.

**How it showed.** At a controller that was cut off, a commit with a token from the ledger got its 503 after 5 s, even with `timeoutMs` 9.

**The cause.** The check of the token waited up to 10 s for the ledger, before anything knew of the call's time-out.

**The fix.** It waits for what is left of the time-out, and for a second at least, so that a hasty repeat still gets its first outcome.

**The test.** `LateAnswerTest`.

**What is left.** A controller whose owner doesn't answer still waits 2 s past the deadline, for the record of the refusal. A token that the controller has
never seen is looked up before the body is read. Commits that were let in can still time out on starved machines. None of these has been tried yet.
`KnownDeadlineBugsTest.aCommitIsAnsweredByItsTimeoutThoughItsOwnerIsSilent` shows the first.
