# A controller that woke undid an administrator's later change (A2, C4, A7)

**Found by** the review of `9aeba45`.

**How it showed.** A controller was paused as `fabric apply` reached it. The client sent the call to another, and a second edit was then acknowledged.
The first controller woke and carried out its copy, which undid the second edit. And if only an answer was lost, the repeat was refused because the
first attempt had worked: six commands exited with 3, "nothing has changed".

**Cause.** The client repeated every call, but only commits had request ids.

**Fix.** Every other change now takes an id in a header, which the first release passes over where it would refuse a field.

- The record that makes a change also stores its answer, and does nothing if the id has an outcome already (`CallStates`). Refusals, and calls that changed
  nothing, are recorded too (`AdminCall.once`). Those records don't use up the administrators' revision, so an operator's cancellations can't starve an administrator.
- A change of members and a handover are no single record. An attempt first has the ledger name its controller, and no other begins until that one has
  given up or has started again (`AdminCall.alone`). Two refusals that came after a step had been taken are now unknown outcomes.
  A call that was left half done is not taken up once another of its kind has begun. A refused removal no longer ends an earlier handover.
- A cancellation by tenant or token records the commits that it found. Of two backups under one id, the later is deleted.
- A token's secret is derived from the caller's token, the id and a salt, so a repeat gives it again with nothing secret stored.
- Where ids are not kept, which is at level 4 and for a forced start, the client sends a change once. A refusal that follows an unanswered attempt is
  reported as unknown unless the ledger keeps it.
- `fabric add` leaves it to the cluster to refuse a switch that is there already, since only the cluster can tell a repeat.
- `cancel --all` exits with 6, not 3, if it cancelled some and was too late for others.

**Options that lost.** A deadline: the later change may come within it. Forgetting ids by age, and refusing calls while there is no room, as for commits:
a flood would then keep a token from being revoked. Keeping ids among the settings, which would work at level 4: outcome and change would be two records,
and every replica holds the settings in memory.

**Tests.** `RepeatedCallTest`, `CallStatesTest`, `RepeatedChangeTest`, `CancelCommandTest`, and two cases of `MembershipApiTest`. With the header ignored, every case of the first fails. The reviews' three scripts
no longer show their bugs.

**Cost.** Three more reads of the ledger for each call, and a record for one that changes nothing. Up to 128 MiB of the store. An attempt that is later than
64 MiB of other calls is not recognised. At level 4 a change no longer survives the failure of its controller. If a controller dies for good while it
adds or removes another, the command ends as unknown, and must be run again under a new id.

**A second reader** read the client, the handlers and the record, and delivered two steps late that a controller asks of another. A handover undid a later `resume`, and a
removal undid a later `add`. A handover now names its attempt, which its receiver looks up in the ledger, and the leader refuses a removal of a member that has been removed and
added again since it was asked for (`MembershipApiTest.aHandoverThatWasHeldUp…`, `MembershipTest.aRemovalThatWasHeldUp…`). That costs a handover one more read of the ledger.
