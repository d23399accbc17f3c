# A late commit is refused only for what was in its way

## The problem

Runs of `5b814263` with every node a process, and no fault, had valid commits refused.

| run | what happened |
|---|---|
| One tenant sends 50 commits a second with confirm windows, which share no wave | 855 of 1,250 were `TIMED_OUT`, and 776 of those named a healthy switch. 203 waves were aborted |
| One tenant replaces rules on a 98% full table, 100 times a second | 1,056 refused. The owner was declared stuck, and shards moved five times. A tenant on another switch waited 4.6 s, and a quiet one on the same switch 9.1 s |
| A leaf returns just before a commit's deadline | `SWITCH_UNREACHABLE` named a spine that had yet to open its link again |

The simulation had shown the first as U10. A commit had seven fields that each recorded one way of being late: it came early, it was queued, it was kept waiting, it was left out,
it lacked room at the last moment. A wait that had no field, such as the one behind the tenant's own quick waves, ended as a refusal. That refusal named whatever was looked at last.

## The rule

A commit is in one `Wait` at a time, and `WaitTimes` adds up how long it has waited for each switch, and for room. At its deadline it is refused only for something that is still in its way,
and that has had three quarters of its time, counting the work that any attempt takes. Otherwise a repeat could do better, so it gets a 503 and nothing is recorded. If it has lost that quarter already
and is in no wave, the 503 comes when a quarter is left. So a new kind of wait is safe by default: it counts against nothing.

- The time against a switch is on the clock that stops while the controller is paused or out of touch. That mended the second half of U8 with no code of its own.
- A wait behind a wave counts against a dead switch if both needed it. Without that, the second of two commits to a switch that has just died would get a 503, and its refusal ten seconds later.
- A wait for room begins again whenever an earlier commit of the tenant gets some, since it then stood in a line that moves.
- A new owner refuses nothing for a wave that it inherits. It aborts it at its deadline, and whoever still waits has it begun again.
- The way to the owner and the begin record count as the commit's own work, up to 250 ms each. Otherwise a time-out of 5 ms would be answered with 503 for ever.

## Judging again

Every pass judged every waiting commit, and each wave made all their drafts out of date. `StandingWaits` now skips a commit if its switches are still down, or if nothing has changed on the switches that it lacks room on.
It also skips one that needs no less than an earlier commit which has just been found short. A smaller commit is still judged, so it can pass. In the core's test, 20 commits pass 200 that wait for a dead switch with 20 judgements in all.
One that keeps its place behind an earlier commit is skipped until that has gone, or half of its time has.
A commit that has become invalid meanwhile is found out later than before: when its wait ends, or by the repeat after its 503.

## Holds (T5)

A hold exempted every commit that was starved itself, or past half of its time, and a backlog consists of those. Now one commit of a tenant is starved at most, and a line that moves has none.
Hasty commits are held too, since running out of time under a hold now costs a 503 and no refusal. That would have let a commit that waits in vain turn them away for a fifth of the time.
So room is held only if the commit would fit without what is kept for silent switches.

A commit in the last 2 s of its tenant's confirm window was still never held, [until the window was made to wait](starved-of-room.md#short-confirm-windows).

## Figures

The two runs again, with every node a process. Other work kept the same eight cores full, with load averages of 100 to 150, so only the counts can be compared.

| run | before | after |
|---|---|---|
| Confirm windows: refused of 1,250; waves aborted | 855; 203 | 0; 0. All committed, after 4,583 repeats |
| Full table: refused; moves of shards | 1,056; 5 | 0; 0, in two runs. About 700 had no outcome when their client gave up after 30 s |
| The slowest commit of the tenant elsewhere; of the quiet one | 4.6 s; 9.1 s | 1.5 and 1.6 s; 2.3 and 3.3 s |

The first ten seconds of the second run, at 30 commits a second, had a median of 0.5 s before, and of 8 and 14 s after. Every tenant's commits were two to four times slower in those seconds, as the machine was.
A third run, on cores that were 89% busy, had a median of 0.3 s there. In its second part none was refused, the busy tenant did 47 commits a second of the 48 that there is room for, and the other two tenants' slowest took 0.5 and 0.8 s.

The same loads on the core tests' stepped clock show what each part does by itself. They ran for 20 s, and every 503 was repeated.

| load | variant | 503s | p99 | judgements | processor time |
|---|---|---|---|---|---|
| Full table, 2,000 commits | Every waiting commit is judged at each pass | 6,451 | 17.7 s | 2,005,848 | 212 s |
| | With `StandingWaits` | 6,452 | 17.6 s | 11,144 | 9 s |
| Confirm windows, 1,000 commits | 503 at the last chance | 368 | 26.0 s | 1,001 | 4.2 s |
| | 503 as soon as the line ahead is too long (`ebfb637f`) | 3,495 | 20.7 s | 1,001 | 4.5 s |

The estimate lost, since repeats must not grow because the cluster is late. The 503s of the full table are all for memory: each waiting commit holds a copy of its slice, so about 160 fit, and each repeat is drafted before it is shed.
Leaving newcomers undrafted would end that, but then nothing shows whether a later deny may pass them. A commit that waits for nothing pays no message or sync for any of this.

## What was wrong on the way

- I first turned away every commit that had lost a quarter and had a quarter left. After an outage that included commits whose shared wave had just been aborted for an older one, and two of them would have committed in time. They are first in line, so they are now held only to the margin that doubles.
- A commit that needs a dead switch, behind an automatic rollback that waits for the same switch, never got a turn in which to learn that. It got 503s for up to five minutes. Asking whether the rollback should make way now records its wait.
- The planted bug that lets commits out too late was no longer caught, since its aborted waves end in 503s. The queue's trial then demanded that no wave is aborted, and seeds 62705 and 66555 showed that to be wrong: a wave is also undone if its only commit is shed before the clocks agree. It now demands that no commit's deadline comes in a wave.
- I took waits for room and for dead switches to be all that was judged again. A count in the simulation showed that 96% of what was left were commits behind an earlier one.
- Checks that forbid a refusal can't see a commit that gets 503s instead. Two planted bugs about agents' upgrades went uncaught for that in a whole check, so that trial now demands each commit within its time-out.
- My first test of a backlog for room had none. Its commits each replaced the whole policy, so they shared a wave, in which only the last takes room.

## Tests that were replaced

Each demanded a refusal where the commit could have been made. `LateRoomTest` now demands a 503, and that the repeat commits; it still demands that a slow switch is named if the room came in the first quarter.
Three cases of `SilentSwitchTest` (behind another commit, no majority, nobody vouches) and two of `RollbackTest` (behind a slow rollback) demand a 503 in place of `TIMED_OUT`.
The test of T5 demanded that commits of 300 ms all pass untouched while the table empties for 500 ms, which can't both be. Its busy tenant now repeats a 503, and every commit must succeed.
