# A silent switch stopped commits that didn't change it, and `evict` didn't help (K14, U4)

**Found by** the review of `9aeba45`, and the check under load.

**How it showed.** After a commit had failed on a silent switch, every commit of its tenant was refused for that switch, in [three cases](../decisions/failed-commits.md#what-stays-open).
The refusal didn't say why, there was no alarm, and `evict` changed nothing. One case was far wider than the documents said: an echo counted for as long as its commit waited.

**Cause.** The switch may hold the aborted wave's open row, which later stamps would take (rule 2). An eviction gave up only pins.

**Fix.**

- `LivenessCheck` asks all of a commit's switches again if any answer is over 100 ms old. It does so twice at most, or a slow link or a crowded owner would never let a wave begin.
- A switch that the tenant is new to, and already sends to, gets an empty row for the old series beside the prepared one. It is then harmless like any other.
- For what is left, the refusal and an alarm name the switch and the command. Evicting such a switch distrusts it. A wave goes without it once every neighbour that the new policy
  sends from has confirmed a survey since (`CutOffs`). A silent neighbour is named in its place, and can be evicted in turn. The links stay closed while the switch is any tenant's leftover.
- A restore [keeps those links closed](restore-closed-open-links.md), though its ledger may not know of the eviction.

The empty row and the closing begin with format level 5.

**Why the rest stays.** Take a wave whose stamp can't begin a series, since a first silent switch would then show it aborted rules. Its stamp is the next version in the present series. If it is aborted,
the next wave has the very same stamp. A second switch that fell silent with the prepare must show that stamp the new rules if the wave commits, and the old ones if not, and is never told which. Only more
bits in the stamp tell the two apart, and each further failure needs more. The end of a series at 16,384 is the same shortage. Closing links unasked would drop packets of a switch whose agent is merely
down, against the fourth promise. A wider stamp would move both bounds, but changes every row on every switch, and was not tried.

**Tests.** `FailedCommitTest`, of which two cases are still marked as known bugs, `SliceFlowsTest` and `FirstLevelTest`. The simulation's `FAILED_COMMITS` now evicts what is in the way, and must then commit.

**Cost.** Such an eviction drops all tenants' packets over that switch's links, until it is back and reconciled. The empty row takes one row while its wave is open, and one more write, which touches every rule of the new slice. After an abort a commit may wait for up to three echoes.

**A second reader** left a refused commit on an Open vSwitch whose agent was dead, and sent probes at it past the empty row and past an eviction: through restarts of its agent and of all controllers, a neighbour's agent
with an empty disk, and a cluster mixed with `9aeba45`. No probe met the refused rule, and none was lost on another path. But a commit that only begins to send to the switch of a failed first commit is still refused,
since that switch got no empty row (a third known-bug case), the second failure's window lasts until the undo and not the prepare, and `switch evict` didn't say that it had closed links, as it now does (`EvictSwitchCommandTest`).

**The third case** had no alarm, and an eviction didn't help, since the ledger judged who is in the way by an empty change. From level 5 the owner records the leftover when a commit first waits for it (`Tenant.blocking`).
A rule may then send to the switch that is cut off, if the tenant has no rules there, as its packets would be dropped anyway. Two cases of `FailedCommitTest` failed without this, and the simulation doesn't aim at it.
From level 9 the refusal is gone too, unless the switch has under three rows free: every switch that an existing tenant is new to gets the empty row. The cost is that each such slice is written twice.
`aFailedFirstCommitOnASwitchStopsNoneThatOnlyBeginsToSendThere` failed without that. The other two cases stay.

**An evicted switch could not be removed for a minute.** That is so only while a version that used it is [kept for another silent switch](silence-taken-for-good-news.md), whose packets would be lost otherwise.
Evicting that one ends it (`StalledSwitchTest`), and the refusal now says so.

The design names three reasons to distrust a link, and an eviction is a fourth. Silence alone still closes none. But an eviction that is meant only to give up pins closes them too, unasked, if the switch is in any tenant's way.

**A second reader** of the third case only read it, and found no way for packets to reach the failed rules: the links stay closed while the switch is a leftover.
