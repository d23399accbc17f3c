# A version goes on shared evidence or after 12 s, and evidence is gathered only on demand (K10)
<!-- topic: The protocol -->

## The problem

Collection was both unsafe and the dearest thing that a commit did.

- With a table 85% full, default settings and a spine paused for 10 s, another tenant's commit took the old version's room after 5 s, and 3 of 3
  packets were lost. [We had chosen that](../bugs/silence-taken-for-good-news.md), on the assumption that no commit may be refused for a switch that it doesn't
  change. The fault model now ranks a dropped packet above a refusal.
- Every version had each of its links [drained four times](../bugs/slow-links.md), and every frame was reported in a message of its own. At full size and
  500 commits a second, `GracePeriod` took 44% of the deciding threads.
- Every switch of the version also had to answer an echo. So a dead agent held versions for a minute, though its switch forwarded.

## The options

| option | verdict |
|---|---|
| A timer alone | 12 s is safe, but a busy tenant would get 32 waves in 12 s, and a commit that needs room would miss its 10 s |
| Keep draining every version, with one report for each switch | Cures the messages, but not the frames, nor the deciding thread's work for each link |
| A watermark fed by the questions and signs of life that are sent anyway, and drains on demand | The plan. Modelled, and not built: see below |
| Drain unasked while a small budget of frames lasts | Small labs would collect at once and large fabrics would not, so tests would not show what operators get |
| **A timer of 12 s, and one shared drain on demand** | Chosen |

**The questions that are sent anyway come too seldom.** An agent asks over each link every 2.4 s, signs of life go once a second each way, and a
version needs one round for each link of its longest path, and one to spare. A model with random phases, 2,000 trials to a cell, gives these times in seconds:

| switches; rounds | by numbered signs of life: p50; p99 | before 12 s | if agents also report their own times | before 12 s |
|---|---|---|---|---|
| 4; 3 | 9.0; 11.0 | all | 7.2; 8.1 | all |
| 6; 5, a tenant in two pods | 16.2; 18.1 | 0.5% | 12.2; 12.9 | 34% |
| 250; 5 | 20.2; 20.9 | none | 12.5; 13.0 | 1% |

Once 12 s is the bound in any case, that evidence saves a tenant inside one pod three to five seconds, and others nothing. For it, every version would
need its links and longest path worked out, and every sign of life would wake a deciding thread. So the watermark is fed by the drains alone.

## What was built

- `GracePeriods` ends a version's period after 12 s, or after `--grace-ms` if a drain has served it. `PRESSING`, the minute, the rounds and `SwitchResponseTimes` are gone.
- A drain begins when a caller waits for `COLLECTED`; when a commit or a fabric edit waits for a switch on which the tenant has old versions; when
  eight versions wait; when an evicted switch held them; or when old versions take more of a table than is left. It serves all of the tenant's waiting versions.
- Each link has one `Watermark` for all tenants, and one question under way. `LinkDrains` asks on a beat of 20 ms, with one order and one report for each switch, and at most 25,000 frames a second.
- A question that is 250 ms late is repeated at the link's other end, by itself, and then ever less often. So a hung agent costs 250 ms, and a paused spine holds up no tenant that doesn't cross it.
- A frame that comes back shows that both switches run, so no echo follows. Only a switch with no link to ask, or at the end of a link that is closed, silent or without carrier, gets one.
- The longest path is now found on a worker, with 2,000 times the budget. If that runs out, the count of the links that the version uses is the bound, where a guess was. That ends [the last part of K10](../bugs/long-paths.md).
- An agent of 0.2.0 ignores the wish for one report and sends one for each link, and the controller takes both. So nothing waits for a format level. A controller of 0.2.0 still collects its own tenants by its own rules.

Versions now live 24 times as long, and so do rollouts. Three things follow.

- A rollout that only waits is *resting*: it is not woken when a switch comes or goes, and is looked at ten times a second, not 200.
- A new owner would have written again to every switch of every such tenant. It now leaves them alone until their time is up, 2 ms apart.
- That needs the ledger to know that the last edge has flipped. For a tenant of over 16 edges this is now a record of its own, half a second later. It used to ride with the collection.

A version that names no links can be served by the same drain, given a `Footprint` of the whole fabric.

## What it gained

`lab generate steady --scale 0.25 --rate 150 --seconds 45 --seed 6601`: 600 switches, 45,000 tenants, tables 85% full, 6,750 commits. The two builds ran
in turn, three times each, on 32 AMD EPYC cores with nothing else on them, and every run passed. `d6006e8a` also has the other changes of that day, of which
only [the slices' sizes](slice-sizes-from-edits.md) were made for speed. Counts are the controllers' own, and include the lab's loading and warm-up.

| | `5b814263` | `d6006e8a` |
|---|---|---|
| Submit to in force, p50 in ms | 263, 291, 494 | 52, 52, 61 |
| The same, p99 | 1,234, 1,611, 1,797 | 362, 371, 452 |
| `wide`, p50 | 461 to 885 | 132 to 176 |
| Link frames for each commit | 393 to 453 | 75 to 79 |
| Reports of them | as many, by the code | 31 to 32 |
| Echoes | 39 to 44 | 4 to 5 |
| Writes in the whole run | 1,036,000 to 1,066,000 | 979,000 to 994,000 |
| Work on the three deciding threads in the whole run, in s | 303 to 357 | 255 to 271 |
| In force to collected, p50; p99 in s | 0.8 to 1.1; 1.9 to 3.1 | 12.1; 12.3 to 12.6 |
| The same for the 68 commits that waited for it, p50; slowest | | 0.52; 1.7 to 1.9 |
| The fullest table at any time | 85.9% | 86.1% |
| Commits held back for room | 0 | 0 |

**The goal of 1 s on demand is met at the median, and missed at the p99.** Which commits were slow was not traced. Frames remain for tenants that commit eight times in 12 s, and for the one commit in a
hundred that waits. A commit that nothing waits for costs no frame or echo, and five appends as before, or six with over 16 edges. The five are what `CollectionOnDemandTest` counts. It was not run at full size, nor with faults at this size.

Once each on real processes, on eight crowded cores:

| trial | before | after |
|---|---|---|
| A spine paused for 10 s beside a table that is 85% full | 3 of 3 packets lost | None. The commit that needed the room was refused as `TABLE_FULL` |
| A tenant of 500,000 rules commits three times a second beside a dead agent | 71 of 120 refused; others waited 5.2 s | None refused; the slowest took 0.62 s, and others 0.55 s |
| A dead agent beside a table that is 95% full | The slowest commit took 5.4 s | 0.41 s |

**On tables that are 98% full, later collection cost nothing that showed.** `lab generate pressure --scale 0.004 --seed 6602 --seconds 60` ran once with each build, on the same crowded cores.
The slowest `swap`, which needs the room of the version before it, took 994 ms before and 622 ms after, and half of all versions went within 2.3 s. **Both runs failed**, with 13 and 10 commits wrongly refused, the five that were
compared being the same ones. Those of the new build were refused within 0.4 s, because the committed rules alone left no room on one leaf. Whether the workload promises too much at that scale was not traced.

## What we got wrong

- The search for the longest path first had 25 million steps. Of 39,600 generated tenants, one of 50,000 rules needed 27 million, or 44 ms, and so got 255 rounds for a path of four links. The runs above were made so.
  A tenant on 500 switches needs 2.4 million.
- With exactly as many rounds as the longest path needs, 13 cases of `StalledSwitchTest` failed, whose packets take a path that no rule explains. A stray entry can do that, so a drain has four rounds at least, as before.
- Seed 66002: a version went a moment after its paused switch had woken. The evidence was sound, but left no slack. After a late round the grace period now starts again.
- Seeds 66060 and 66155 expected collection within 2 s of evicting a switch that the tenant didn't use. The trial now waits for `COLLECTED`.
- A caller's demand at first began one drain before the last flip and another after it, and a busy tenant's demand was counted again while its drain ran: 308 frames where 200 will do.
- Removing a switch just after its tenants had left would have been refused for 12 s. A fabric edit that only old versions are in the way of is now a demand, and waits for up to 2 s.

## Tests that changed

- Tests that expect a version to stay would now pass for want of any demand. So they run with `Bench.demandCollection`, and the simulation's stalled switch is met by callers that wait for `COLLECTED`.
- `CollectionWatch` had excused any collection that a pressed commit may have wanted, and any after 10 s. It now excuses none before 12 s.
- Three of the four cases of `KnownStalledSwitchBugsTest` are ordinary tests. The fourth, a pause of 70 s, is outside the fault model, and `aVersionOutlastsALongPause` pauses for 11.5 s where it did for 30.
  **That is a real loss**: a pause of 12 to 60 s used to lose nothing if no commit needed the room.
- Four tests demanded that a commit take a silent switch's room or row. They now demand that it doesn't, and that it gets the room at 12 s. The test of [a stale appeal](../bugs/stale-appeal.md) went with `PRESSING`. The commits on a path of 70 links have 5 s, where they had 1.5.
- The checker let a refusal for room be excused by any commit not yet known to be collected, which would now be 12 s of excuse. A commit that is in force now excuses none, unless a switch or link was out.

## What is left

- A restore's own collection waited only for the grace period and one echo. [It now drains the links](../bugs/restore-drains-links.md).
- A tenant too large for the search, which grows with the square of its forwarding rules, and with over 250 links, is in effect collected only after 12 s.
- A new owner started the 12 s again, [but no longer does](grace-across-owners.md). What the longer-lived versions add to a takeover under load was not measured.
- A commit that waits in vain for a paused switch's room still holds others back on that table, for 2 s at a time.
- Beside a switch that is really dead, a tenant that crosses it gets 32 waves in 12 s until that switch is evicted.
