# One tenant's draining waypoint stopped a whole folder (3-A7)

**Found by** a model testing the clients.

**How it showed.** While a `through` switch drained, its tenant's unchanged file was `INVALID`, so another tenant's deny was not applied.

**The cause.** An unchanged file was taken for a request to move.

**The fix.** Only `recompile` is. Any other file stays on what it uses if there is no other way, with a warning, and so is unchanged.

**The test.** `FileCommitTest.aDenyCanBeAddedThoughEveryPathDrains`.

**The cost.** None.
