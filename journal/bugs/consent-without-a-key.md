# Two steps counted as a peer's consent, which they were not

**Found by** a second reader of the fix for a deleted tenant's peers (11-N17), before that was released.

**How it showed.** A new holder of a deleted name could be joined to the old holder's peer, who had not agreed.

**The cause.** Two things were told by an empty string. An automatic rollback has no token's key, and a tenant that two holders have deleted has no deleter, so the two were equal.
And a step that is let past its token's bounds is charged to nobody, as an administrator's is.

**The fix.** An empty key matches nothing. An endpoint that is a peer never counts as a moved machine, so it is never let past a bound.

**The tests** are `NeighboursTest.anAutomaticRollbackAgreesForNoPeer` and the last line of `TakingAwayTest.aMachineCanStillMoveJustBeyondTheBoundOnBytes`. Both failed first.
