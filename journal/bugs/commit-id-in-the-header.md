# A commit with its id in the header was made twice (3-D7)

**Found by** a model testing suspected losses.

**How it showed.** A commit had `Hitless-Request-Id` and no `requestId`. Its lookup got 404, its cancellation said `CANCELLED`, and its repeat undid a later deny.

**The cause.** Commits ignored the header, and drew a random id.

**The fix.** The header is the commit's id, from before its audit entry is written. A call with two different ids is refused, and nothing is recorded.

**The test.** `RepeatedCallTest.aCommitWithItsIdInTheHeaderIsMadeOnce`.

**The cost.** A program that sends two different ids must drop one.
