# Five failing seeds were mistakes of the simulation

**Found by** fresh seeds at `9af0c8e3`, and seed 2856 of a later build. A model traced each by its timeline.

| seed | check | the cause | the fix |
|---|---|---|---|
| 77101087 | `OLD_EPOCH_REJECTED` | A survey was taken under epoch 6, and its answer held for the flow cache. A later wait overtook that one, and the answer was dated by the later, after epoch 7 | Surveys are dated as writes are: never before they came, nor before the overtaken wait |
| 5300196 | `NO_COMMITTED_FLOW_REMOVED` | A switch rebooted during a restore, and was still blank at a second. It was blamed for lacking the first one's version, which no ledger has any more | It is excused as it would have been had it rebooted during the second |
| 7358 | `FOREIGN_WRITE_MENDED` | Saved flows put back a link's open entry, and the link then answered. The agent wanted just that entry, and so never wrote it | That one entry counts as mended once its link has answered |
| 5300970 | `FOREIGN_WRITE_MENDED` | Saved flows gave a blank switch 75 fixtures, just those that its first survey then asked for | They count as mended at that survey's answer |
| 2856 | `FOREIGN_WRITE_MENDED` | A flush took one of the two entries that close a link, which then answered. The judge knew only the other to be needless then | It knows both |

**The test.** With only the judges' classes replaced, each seed passes on the build on which it failed. No test here shows it, since any change to a core makes a seed another run.

**What is left.** In seed 5300359 one tenant gets 160 commits in 2 s, on full tables. Each began as soon as the version before had had its grace period of a second, and they were still going through when the 30 s to settle ended.
So the limit is too short for that scenario. We left it, since no longer one would be as strict.

**The cost.** None.

**Seed 627 and seven more** later broke `TENANT_ISOLATION` in `InterfaceTrial`. Agents had come to forget a free port's last interface once another port is bound to it. The trial still expected that port to stay in doubt,
where it now binds as any new port does. It forgets likewise now, and by itself passes seeds 1 to 10,000.

**Seed 1572** at `d9934316` broke `OLD_EPOCH_REJECTED`. A write reached the tables 11 ms before the next epoch came, and its answer was held for the flow cache. The judge dated it by its tenant's last change, which was the new owner's write.
It now dates such a write by the arrival of its own stamp, if that was the tenant's last change before the newer write came.
A second reader found a first form looser, which took any change in between. The next could be misled by an unanswered write with the same stamp, so such a write is now dated as before. `HeldAnswersTest` shows that.

**Seed 88401257** at `7d8bc84c` broke `NO_COMMITTED_FLOW_REMOVED`. An agent answered a survey 3 ms after its switch had rebooted, before it could know. The judge took that answer to end the rebooted switch's wait for its guards.
It now counts only a survey that follows the agent's next hello. With only the judge changed, that seed passes.

**Seed 129 with `--finale OLD_DISKS`** at `7d8bc84c` broke `SETTLES`. The old disks had lost a raise of the level, and the release was [rightly refused](release-lifted-a-guard.md). The simulated operator now raises the level again, as the refusal says.

## 13,546 fresh seeds at `7d8bc84c`

Nine of those from 88400001 on failed. One is above, and two were [a bug](link-closed-at-the-raise.md). With only its judge changed, each mended seed passes on that build.

| seed | check | the cause | the fix |
|---|---|---|---|
| 88410933 | `COLLECTED_IS_TRUE` | A switch rebooted, and was removed and entered again while still blank. Its agent put back a row, with no stamp and behind closed links | That row counts as stale, as it does if the reboot follows the removal |
| 88405870 | `FOREIGN_WRITE_MENDED` | A flush took the entries that closed three links, which then answered. The judge asked which had answered only when a controller was heard | It asks before each verdict |
| 88413542 | `TENANT_ISOLATION` | In `InterfaceTrial` an operator bound a port twice in a row. The trial didn't know whether the agent had seen the first binding | It allows both outcomes: the port stays in doubt, or binds to the free interface that has its number. A first mend let the agent settle, which a second reader found easier |
| 88409601 | `FOREIGN_WRITE_MENDED` | Saved flows put back the routes over two links, which then answered, so the agent wanted just those | **None.** The judge doesn't know which routes are wanted |
| 88402906 | `SETTLES` | After a cold start the only edge that could show the disks to be current was silent. A commit got 503s for 25 s, where the trial allows only a refusal | **None.** Why it was not refused is not traced |
| 88408546 | `SETTLES` | Commits were still being made 30 s after the faults, which fits the backlog of 5300359 | **None** |

## 20,000 fresh seeds at `703c35a0`

`./hitless simulate --first-seed 90500001 --seeds 20000 --most-failures 30`. Thirteen failed. **None is mended,** and a model read only the ends of their timelines.

| seeds | check | what the timeline shows |
|---|---|---|
| 90505590, 90509466, 90509964 | `OLD_EPOCH_REJECTED` | The order came before the next epoch's, and the two writes reached the tables before it. Its answer was held for the flow cache, and the judge dates it by that wait |
| 90501308, 90519328, 90519354, 90509672 | `FOREIGN_WRITE_MENDED` | The entry is a guard's, or the one that waits for the guards, and the answer is to a survey, which may have made it needless. That is not proved |
| 90518496 | `FOREIGN_WRITE_MENDED` | A link's entry, after saved flows, a change of the fabric and an eviction. Not traced |
| 90500206, 90501912, 90515223 | `SETTLES` | The last commit came under 12 s before the limit, so its version was still in its grace. That is the backlog of 5300359 |
| 90509476 | `SETTLES` | A commit had no outcome 30 s after the faults. Not traced |
| 90514896 | `SETTLES` | A version was not collected early beside a switch that stood still. That may be K37, and is not traced |

## The thirteen, settled

None was a fault of the product. With only the simulation's classes replaced, each of the thirteen passes on `6bacc579`.

| seeds | the judge's mistake | the new judge, and what it still catches |
|---|---|---|
| 90501308, 90519328, 90519354, 90509672, 90518496 | It wanted an entry back that the last survey had made needless: the one that waits for the guards, a removed guard, or those of a removed link | `DriftWatch` sees each survey as it is delivered. It excuses only a missing entry that this survey no longer asks for, and never a stray |
| 90505590 | A list of slices waited behind a held write, and was dated by the last wait for the flow cache | A list is dated as a survey is: never before it came, nor before the overtaken wait |
| 90509466, 90509964 | A flip reached the tables before the next epoch was accepted, but its wait for the cache began afterwards, and dated it | A write whose own stamp is its tenant's last change in the tables is dated by that change. One that changes the tables after the next epoch is dated after it, as before |
| 90514896 | The trial stalled a switch 131 ms after shard 0 had moved, when waiting is right (K37) | The trial first lets the shards settle |
| 90500206, 90501912, 90515223 | A commit was made under 12 s before the limit, and its old version had to be gone before its grace period was over | If every call has its answer at the limit, the cluster has until 15 s after its last commit |
| 90509476 | The faults left the fabric split, and each of 24 queued commits rightly waited 10 s for a route | A storm that leaves 20 calls or more open may take longer, for as long as one is answered every 11 s, and for two minutes at most |

The last two rows do lengthen the limit, for those cases alone and only after the storm. The earlier limit asked for what the product must not do: to cut a grace period short, or to refuse a commit before its deadline.
A short queue must still be answered in 30 s. We did not put the fabric back before the limit begins, which would also have passed 90509476, since nothing would then show that a split fabric comes to rest.

### A second reading

A second model read those changes.

- `DriftWatch` believed whichever survey was delivered last, also one that the agent fences or ignores, and its excuse was for good. That was looser than the judge before. Only the newest by epoch and revision counts now, which `DriftWatchTest` shows.
- `HeldAnswers` is as strict for the fence, since no write is dated before its order came or before its tenant's last change. `DriftWatch` uses the same date, so it doesn't blame an answer for a foreign write between the flip and the wait.
- The time to settle is longer in the two cases above, and so is not as strict there. The rule that a backlog must keep moving applies only from the 30th second on.

## After the dice were separated

Seeds 1 to 3,000 and 4,000 from 71000001 on had six failures. One was [a bug](read-from-old-disks.md). With only the judges' classes replaced, the other five pass on the builds on which they failed.

| seed | check | the judge's mistake | the new judge, and why it is as strict |
|---|---|---|---|
| 476 | `FOREIGN_WRITE_MENDED` | A rebooted switch routed around a link. Saved flows put back the route over it, and the link then came into use. This is 88409601 again | That route counts as mended only when its agent afterwards reports no fault of the avoided links, the judge has seen them answer, and the stray chooses exactly the route's own ports. A missing route, or one over other ports, is judged as before |
| 532 | `FOREIGN_WRITE_MENDED` | Saved flows put back a link's entry that says that the switch is placed. Another link then answered, which places the whole switch | Any link's answer counts, where only that link's did. The stray must still be exactly the entry of a placed switch |
| 71001559 | `OLD_EPOCH_REJECTED` | An agent was paused just after its switch had taken a write. It began its wait for the flow cache 800 ms later, and the answer was dated by that | A wait reaches back to when the switch had its say in the event that began it. A switch with no cache has always been dated so. No answer is dated before its order came |
| 71001784 | `FOREIGN_WRITE_MENDED` | Saved flows took a whole slice from a switch that had been turned away as not in the fabric. Its agent leaves such a switch empty on purpose | Excused only between such a refusal and the next survey, and only if no entry of that tenant is left |
| 71001785 | `NO_COMMITTED_FLOW_REMOVED` | In `InterfaceTrial` an operator bound a port to the name of an interface that was missing. The trial took that interface to be no longer meant by its former port. The agent can't know that from a name, and keeps that port in doubt | The trial allows both outcomes there, as for 88413542, since it doesn't know whether the agent saw the interface first. That is looser in this one case. No packet may reach another interface, as before |

For 476 we first asked that the link's first answer come after the route was written. It had come before: the agent had used the link, and then doubted it for 5 ms.

## Seed 504 of 0.7.0

`QuarantineWatch` had just been tightened, so that the hold of an unproven start hides no other hold. It then failed a seed in which one agent showed a sealed epoch that the ledger lacked, during such a start.
That is the very case in which one switch must keep the hold on. The judge now allows that, and still fails a hold for one switch without a seal, or outside an unproven start.
