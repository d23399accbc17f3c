# A promotion could stop the ledger for good
<!-- topic: The ledger -->

## The problem

`MembersIT` adds a fourth controller while one of three is dead. At `0be3be3`, on a machine with a load average of about 70, it failed: the leader
stepped down a second after it began to make the newcomer a voter, and no other was elected in three minutes. The two old voters' logs had the entry that
promoted the newcomer, so they needed its vote. The newcomer's log lacked it. The promotion's code was older than this round, and the test had passed until then.

## What we tried

`MembershipTest` now cuts the newcomer off at that moment. Without a fix it times out after 90 s.

| step | result |
|---|---|
| **A listener votes** when a voter asks it (`ListenerVote`). Ratis refuses to, although Raft is safe whoever votes | We took this for the whole cure. The election then succeeded, and the test still failed |
| Ratis's log showed why: a new leader makes two senders for a member that is a listener before a change and a voter after, and dies of it | So any election during a promotion was fatal, even with every voter alive |
| **The leader removes the listener, and then adds it as a voter** | With both, a leader was elected 0.6 s after the old one stepped down, in the one run that we read |

Adding a newcomer as a voter at once was not built. It would count before it has passed the start gate and loaded its state.

## What it leaves

- `ListenerVote`, which is now [`UnlistedVote`](../bugs/unlisted-candidate.md), reaches Ratis's term and vote by reflection, so the test must pass before Ratis is upgraded.
- If the leader and the controller that was asked both fail between the two steps, the newcomer is no member until it is added again. It needs no empty folder for that (`MembershipTest`).
- An `add` that was still under way could undo a `remove` of the same name, [until the list noted removals](../bugs/add-undoes-remove.md).
