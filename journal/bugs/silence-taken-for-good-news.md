# A version was collected while a silent switch held its packets (U1, K10)

**Found by** the review of `9aeba45`.

**How it showed.** A spine stood still for 1.2 s while its agent restarted, the tenant committed on its edges, and all 20 packets in the spine's queue were dropped.
So they were after any stall of over 4 s, in a switch that had hung for a while already, and in seed 105961, where an agent changed its stream.

**Cause.** `GracePeriod` waited only for switches that were seen to be late, and for 4 s at most. A switch with no stream was never late. Edges were not asked at all.

**Fix.** Collection needs evidence. Every switch of the version, the edges too, must answer an order that was sent at least a quarter of the period after the last edge left it.
An agent answers nothing without a round trip to its switch. If one was late or away, its packets have only now gone on, so another round follows, up to eight.
A switch that is evicted or removed is not waited for, nor is an edge that passes nothing on and loses no rule.

Tables are bounded, so a version [may go without evidence](../../docs/overload.md#silent-switches). A commit that is held back for room or an attachment tells all owners where (`RoomAppeal`, `RoomNeeds`).
It waits for a paused switch for half of its time, and then the old rule applies, so neither a packet nor a commit is treated worse than before.
An older controller ignores that message, and keeps no such versions either, so no format level is needed. After a minute a version goes anyway, so a dead switch leaves nothing behind.

**Tests.** `StalledSwitchTest`: eight of its eleven cases fail without the fix, and the other three guard commits and tables beside a dead switch. The simulation's `CollectionWatch` judges every collection,
and `StalledTransit` also freezes a switch for 10 s with its agent alive, dead, restarted or upgraded.

**Cost.**

- Beside a silent switch of the tenant, `COLLECTED` comes when it answers or is evicted, or after a minute.
- A tenant that commits without pause then begins a wave about every 0.6 s. A commit that needs the room waits for up to half of its `timeoutMs`, or 12 s.
- Edges get an echo for each version, as the switches between them did, unless another order does as well.

**What is left.**

- A pause loses packets if a commit that can't wait needs their room or row. With bounded tables one of the two must give way. `KnownStalledSwitchBugsTest` shows that.
- A stall of under 250 ms doesn't count as late. So a packet that it delayed could still meet a second switch that stalled just after answering. That is [mended for one such stall](#a-short-pause-and-then-a-long-one).
- A restore's own collection asks its switches once, so it allows for one pause on a path and not for two.
- A packet that waits in a link, while every switch answers, has only the plain period. That has [since been mended](slow-links.md).

**The slow link.** Only a frame that crosses each link could show that it has drained, and agents can't send one. We tried the other way: keep every version for 4 s, unless a client waits for `COLLECTED` or
a commit for room. Five of the core's tests then failed, two of them older ones that give collection a second. And one waiting client would bring the loss back. That trial was dropped before it met real processes.

**The review's scripts**, once each on real processes: no packet was lost in any of the six kinds of stalled switch, and 3 of 3 in the slow link. Seed 105961 passes, though a seed proves little once the code has changed.

**A second reader** found three faults, and mended each with a test that failed before.

- A pause that ended just before the period did made no answer late, so its packets had a few milliseconds left. They now get a quarter of the period after the last answer.
- Beside a dead switch, a tenant that was out of rows got one back every 125 ms. Commits that share no wave were refused at 20 a second. A commit that is pressed now gets its row at once.
- A restore removed the lost rows while a paused switch held their packets. It now hears from the group's switches in between.

A takeover during a pause lost nothing. `CollectionWatch` no longer takes a commit of another tenant on other switches as an excuse.

## A short pause, and then a long one

All switches were asked at once. So the last edge could answer, stall, and then get the packets that a spine had held for too short a time to count as late.

Each round now first hears the switches that have none of the tenant's hosts, and only then asks all. `StalledSwitchTest.aShortPauseAndThenALongOneFurtherOnLoseNoPacket` failed for 7 of its 11 lengths without that.
It costs one more echo for each such switch and version, unless another order does as well, and leaves the period at half a second.

Each further short pause on one path would take one more asking. So would one on a switch that has hosts and also passes on other switches' packets. A round now has [four such askings](slow-links.md).

## Why the rest stays

**A full table, or no row left.** Take two runs. In one a switch dies, and in the other it pauses at that moment for 10 s, with a packet of the old version in its queue. In both, a commit with 5 s that doesn't change
the switch needs the room, or the last row, that this version takes on another switch. The controllers get the same messages in both runs until after that deadline, so they decide alike. If they keep the version, a dead switch has stopped
a tenant that doesn't change it. If they don't, the pause has lost a packet. The room can't serve both, and no packet can be handled by other rules than its version's. We chose the commit, and its `timeoutMs` lets a caller choose otherwise.

**A pause of over a minute.** Likewise, any time after which a dead switch's versions go is one that a pause can outlast. With none, a dead switch would fill the tables.

**The slow link.** Every order is answered at once whether or not a packet waits in a link, so no rule of the controllers can tell the two apart, and a link can be slower than any period. This is no proof for agents that send frames across
each link, behind the tenants' packets. That needs packet-out and packet-in in both kinds of switch, and links that keep the order, and has [since been built](slow-links.md).

**A second reader** of the short pause read the change, and found no way for a version to go earlier than before. A round now takes two round trips to a distant spine, so its versions are collected later. No short pause was aimed at on real processes.
