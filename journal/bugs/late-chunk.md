# A late snapshot chunk gave two leaders (L1)

**Found by** the review of `9aeba45`.

**How it showed.** A leader hung while it sent a snapshot, and was replaced. Its chunk then arrived, was refused, and still took the follower
back to the old voters. In the next split both halves had a leader, and an acknowledged commit was lost with every disk intact.

**The cause.** Ratis keeps its lists of members beside the log, and the two part in five ways. We found the last three by reading on.

| Ratis | now |
|---|---|
| Takes the list from every chunk, even one that it refuses | `SnapshotReceiver` strips it from all. It sets and stores the list itself, just before the snapshot is put in place |
| Drops that list at the next append, if the entry that made it follows the snapshot | The list gets the snapshot's index |
| Drops the lists in an append that replaces entries, just after it has added them. A deposed leader that rejoined could so miss a change | `Doorkeeper` adds them again |
| Drops all later lists when entries come a second time | `Doorkeeper` passes on only the entries that the log lacks |
| Votes as if its log were empty until a received snapshot is loaded | `UnlistedVote` answers meanwhile, by the snapshot |

Ratis also kept a deposed leader's entries under a snapshot, if their segment reached past it. They are now cut away first. And each
snapshot that begins deletes what is left of the one before, so `incoming/` holds one at most.

**What we didn't do.** Refusing chunks of an earlier term is not enough: the same leader's late chunk does the same harm. Storing the list
in the snapshot would be a new format, and would help only once the sender has it. The leader's present list may be later than the snapshot,
but that is safe, since a list follows only a committed one, whose voters refuse a log that lacks it. So the fix is all at the receiver, and
works at every format level and beside the release before.

**The tests.** `MemberListTest` has one for each of these, and all seven failed without the fix. `ChangingMembersUnderFaultsTest` is the random one.
On real processes the follower now keeps the right voters when the chunk arrives.

**The cost.** Two small synced writes for each snapshot that is received. More of Ratis is reached by reflection (`RatisInternals`), so these tests
must pass before it is upgraded.

**A second reader** went through Ratis's handling of chunks and of its lists, and the case of a list that is later than its snapshot and never committed, and found no hole.
On real processes the follower again kept its voters. With these fixes and that of [L2](founder-elects-itself.md) taken out, the random test failed, but only after 150 s, when the members
never agreed on a list. So its usual 30 s are a weak guard, and the aimed tests are the real one. Its last check could fail by chance, and [was mended](../runs/changed-tests.md#the-test-was-wrong).
