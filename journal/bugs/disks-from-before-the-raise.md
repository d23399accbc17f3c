# Disks from before the raise didn't wait for silent switches (4-L2, 4-L1)

**Found by** [the ledger's tests for 0.7.0](../runs/ledger-tests-for-0.7.0.md#what-was-found).

**The cause.** Such disks are at level 9, where [an unproven start](../decisions/unproven-starts.md) did nothing, because a replica of 0.6.0 would not apply the hold.
And only a finding that was not yet recorded was checked for a lost level, so one that an earlier release had recorded brought no hold.

| option | verdict |
|---|---|
| Each controller waits in its own memory | A restart of the process forgets the doubt, and so does a snapshot that hides the start |
| Propose the hold as a record | 0.6.0 has no cause that ends by itself, and throws on one that it doesn't know. Something would be served before the record too |
| Count on every agent having a mark from after the raise | Reads are wrong until the first one is heard, and agents' disks may have gone back too |
| **A note in the ledger's store, on which no record's effect depends** | Chosen |

They were weighed by reasoning.

**The fix.** At level 9 the start is *noted*. Controllers obey the note as they obey the hold, through the same code. It adds no mark and no revision, and whatever applies a record asks only for what is on record, so replicas with and without it stay in step.
One sealed finding under the note has the controller propose a real hold, before the quarantine, which would otherwise close links.

**A wrong guess.** The record that ends the note was to be of a kind that 0.6.0 skips. But from level 7 a replica stops at a field that it doesn't know. So that record is sent under level 4, at which unknown fields are skipped.

**Upgrades.** A rolling restart skips no terms, and so notes nothing. But 0.6.0 skipped terms at every cold start, and its successor may replay one from the log. So the note goes when a controller of an earlier release joins, which after such a start is the next thing to happen. That controller would serve in any case.

**From level 10 to 11.** Those disks record the hold, and were safe already. Only the finding that an earlier release had recorded was missed there too.

**What is weaker than at level 10.** An eviction under the note closes no links, since level 9 has no record for that. The alarm and the manual therefore ask for a switch that is off, or disks that are current. Below level 9 nothing is noted, and nothing can be committed.

**The cost.** After most controllers of a cluster at level 9 have rebooted, one dead switch stops commits until it is evicted, as it does from level 10.

**Tests.** `ReleasedLevelTest`, `LostRaiseFromLevel10Test` and `NotedStartTest`. On real processes, with one of ten agents paused and no load:

| step | result |
|---|---|
| 0.6.0 starts on copied folders, and one controller is then killed and upgraded | No hold |
| Two of this release start on copied folders, beside a running 0.6.0 | Both are held, and a read gets a 503 |
| The agent returns | The hold ends. 0.6.0 skips that record, and all three commit, with no quarantine |
| The last one is upgraded | No hold |
| All three start on copied folders | Reads and commits get a 503 until the agent returns |

## The epoch that fell (4-L1)

An agent with an old or empty disk gets no survey during a hold or a quarantine, and was shown with the epoch that it had left. To call it unreachable would hide which switches the hold waits for, and a missing epoch reads as 0.
It is now shown with the ledger's epoch. That is its real fence: a controller reads the ledger after the agent's hello before it sends an order (rule 8), and sends none until the hold or the quarantine has ended.
`SwitchStatusTest.norDoesItsEpochFallDuringAHold` fails without that. It asked before that the switch be unreachable, and now asks that it be reachable with an epoch no lower than the cluster's.
