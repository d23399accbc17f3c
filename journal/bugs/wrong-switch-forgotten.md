# A wrong switch was forgotten after a handover, and `evict` was no way past it (K9)

**Found by** reading [the first fix](switches-in-doubt.md). Each case was then shown in the controller's core.

| how it showed | the cause | the fix |
|---|---|---|
| A switch was found wrong and fell silent. After a handover or a restart, its tenant was `IN_FORCE` | The signs were in the owner's memory | From format level 5, `DoubtKeeper` records in which shards a switch is wrong (`WrongSwitches`), and a new owner starts from that |
| A switch said hello with blank tables, and commits were `IN_FORCE` until it had answered a survey | Only the survey was a sign | A hello that shows no version is one too |
| A switch whose slice was listed wrong was no longer in doubt | A slice that awaited any write was excused, even its own repair | Only a write that a commit calls for excuses it |
| A switch drifted and died. Its tenants stayed `COMMITTED` for ever, with no alarm, and `evict` changed nothing | Packets still went there, so the answer was true, but nothing could stop them | From level 5, evicting it closes its links, as for a switch [in the way](in-the-way-of-other-commits.md). The neighbours that may still send there are pending in its place, and can be evicted in turn. An alarm names it after 5 s of silence, or after a minute if it answers |

**The tests.** Seven in `SwitchInDoubtTest`, which fail without the fix. The simulation demands that no switch is recorded as wrong once all is at rest, and that replicas agree on it.

**The cost.**

- Each owner appends two records for a switch that stays wrong for over 100 ms, as after a reboot, and at most ten a second in all.
- The ledger names shards, not tenants. So after a handover, a silent switch that was wrong for one tenant is pending for the others of that shard that have rules there.
- Such an eviction drops all tenants' packets over that switch's links, until it is back and reconciled.

**An owner that died before its record** took the sign with it, as a model showed in the core. Every controller hears the same hello and then surveys all shards, so each now keeps such a sign for others' shards
(`UnrecordedSigns`), and it counts if the shard comes there. The sign goes once the ledger has it or a later survey matches. That costs a few more surveys of such a switch, and one that was mended between two of them can be
pending after a handover, while it is silent. `itIsPendingThoughItsOwnerDiedBeforeItCouldRecordThat` and the test after it failed without this.

**What is left.** The sign is still lost if the switch falls silent and, within 100 ms and one append, all controllers die that have heard it. So it is with the owner alone, if a commit of the same shard was unfinished on that switch and explains the digest, or if only a routine survey showed it.
`KnownInForceBugsTest` has a marked test of each. A quicker record would only shorten that time: until it is made, the next owner can't tell the switch from [one that is right and silent](switches-in-doubt.md#what-cant-be-fixed).
A tenant with hosts on the evicted switch stays `COMMITTED`, as beside any evicted edge, since they can still reach each other.

**A second reader** deleted a spine's rule on real processes, and froze its agent just after the report. Its tenants stayed `COMMITTED` through a restart of all controllers, the alarm came, an eviction closed the links,
and they opened 0.4 s after the agent woke. At level 4, beside `9aeba45`, the restart still forgets the switch, and the eviction closes nothing.

**A sign that was out of date**, found by that reader. A controller kept a drift's sign for others' shards that had a write on its way during its survey, until its next survey, up to a minute later. If it took such a shard over while the switch was silent,
it held a healthy switch to be wrong. It now surveys such a switch every second, until each of those shards has matched once. `aWriteOnItsWayDuringTheSurveyLeavesTheNextOwnerNoDoubt` fails without that. Two tries on real processes didn't show it.
