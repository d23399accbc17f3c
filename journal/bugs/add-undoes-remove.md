# An add under way undid a remove that was answered (K22)

**Found by** the review of `9aeba45`.

**How it showed.** By reading. `cluster add` makes a listener, waits until it has caught up, and promotes it. A `cluster remove` in that wait was
answered, and the promotion then added the member again.

**The cause.** A promotion [removes the listener first](../decisions/promoting-a-member.md), so a repeated one must be able to add a name that is absent. Nothing told
that absence from an operator's removal.

**The fix.** The list of members notes the last 16 names that an operator removed, each with its index (`Removals`). A change says which removal of its name it knew
of when it began, and the leader refuses it after a later one. A `remove` that finds its member between the two steps of a promotion is refused, and no longer confirmed.
The note is in a field of Ratis's that is otherwise unused, and that the release before ignores, so it needs no format level. A change that such a
release leads drops the note.

**What we didn't do.** Refusing to promote any absent name is simpler, but then a change of leader between the two steps leaves the newcomer out.

**The test.** `MembershipTest.anAddUnderWayDoesNotUndoARemoval`, which failed without the fix.

**The cost.** A few hundred bytes in each list of members.

**A second reader** only read this fix. A cold start [no longer trusts the note](old-disks-of-five.md).
