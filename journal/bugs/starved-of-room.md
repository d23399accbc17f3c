# A busy tenant kept a commit out of a table in which it fitted (T5)

**Found by** a tester.

**How it showed.** One tenant altered 100 rules five times a second. Another's 1,750 rules never got into a table of 2,000, and were refused as `TABLE_FULL` after 25 s. Nothing was lost.

**The cause.** A commit that is held for room reserves none, so half a second of the busy tenant's versions was always live.

**The fix.** A commit that has lacked room for two grace periods names those switches as *starved* in the appeal that it sends to all owners anyway. Each owner's `RoomHolds` then
holds back the commits that put something there, the tenant's own too. An older controller ignores the new field, so its tenants can still take the room during an upgrade.

A commit may be waiting in vain, as for a dead edge's version, and its owner can't tell. So the bounds are kept by those who wait, and not by the one who asks:

- A commit is held for 2 s at most, and never past half of its time. So none is refused for a hold.
- A hold ends after 2 s, or 0.6 s after the last appeal, and is paid for with a rest four times as long. One early end leaves credit for the next hold.
- A starved commit is never held, so no two wait for each other. Nor is an automatic rollback, or a commit that only deletes there.

**Turned down,** by reasoning: reserving the room in the ledger. A commit that waits in vain would then stop all others on the switch for its whole `timeoutMs`.

**The tests.** Four of `StarvedRoomTest`'s six cases fail without the fix. The other two guard the bounds, beside a dead edge.

**The cost.** Beside a starved commit, others on that switch are up to 2 s late. Tenants whose commits have under 2 s each can't wait out a collection, and can still keep the room.

**A second reader** put 1,770 rules into a table of 2,000 beside three busy tenants, on real processes. All three tries took under 2 s, and no other commit was refused or took over a second.
That reader also saw that a hold could make a commit miss the window that it confirms, which has [since been mended](held-past-its-window.md).

## What is left

A hold lasts for half of a commit's time at most, and the busy tenant's old versions need a grace period to go. In a core, a tenant that committed five times a second kept 89 rules out for 20 s with a `timeoutMs` of 400 or 600, and let them in with 800 or more.

**Tried:** holding commits until 20 ms before their deadline. That let the 89 rules in at 400 too. It did not beside a tenant with 300 ms that commits 20 times a second, which `KnownStarvedRoomBugTest` shows.
And it leaves a commit no time for a real disk or switch, so commits that fit would time out for another tenant's sake. It was left out.

**No fix is possible** for commits whose time is shorter than the grace period. If they come without pause and each is to succeed, a version was stamped within the last period at every moment, and its packets need its room.
So either one of them is refused, or packets lose their version, or the large commit is refused. We chose the last, as the table is then really too full for it.

## Short confirm windows

Hasty commits [were held later](late-commits.md#holds-t5). But none was held in the last 2 s of a window, so a tenant whose windows were all shorter still kept the room.
Such a commit has come in time and could begin, so its owner now holds it and lets the window wait: once for each version, for the hold and 2 s more. It is held for half of its own time at most.
A smaller margin would only have moved the bound, and risked rollbacks on slow disks.

The cost: if that commit then fails or is cancelled, the rollback is up to 4 s late. The extension is in the owner's memory, so after a failover the window ends when it would have.
`StarvedRoomTest.aCommitThatFitsGetsInBesideATenantWhoseCommitsAllHaveShortWindows` failed without this.
