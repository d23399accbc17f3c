# Judging a run: whole traces against a second model
<!-- topic: Testing -->

## The problem

"No probe saw a mix" is only worth saying if the check could have failed. At full size it must also get through 40
million rules and 6 million probes on the machine that has just run the lab.

## What counts as one version

Three ways were weighed, and only the last was built.

| option | why not |
|---|---|
| Compare the version tag at each hop | The tag is written once, at the edge, so it always agrees. A switch that maps it to the wrong rules passes |
| Compare only the arrival | Needed on Open vSwitch, and kept for it. It misses a new first half joined to an old second half that reach the same port |
| Compare every rule hit, and the ending, with a replay of the clients' commits | Chosen |

The model is written from the formats and shares nothing with `policy`, so a misreading has to be made twice to go
unseen. It scans every rule of a slice, and is fast only because it remembers answers.

Versions often treat a probe alike, so a probe has a *set* of versions. For "never backwards at an edge" each probe gets
the oldest version of its set that those before it allow. That leaves the most room for later ones, so a failure of this
choice is a failure of all. Probes near a fault are left out of that order: a rebooted edge that admits nothing looks
just like a later version that deleted the attachment.

A lost probe is given up on 10 s or more after it was sent. Taking all that time as "under way" would let any fault in
the next 10 s excuse it, which in `chaos` is most of the run. So only faults within 1 s of its sending count.

**It fails when it should.** `InPlaceUpdatesIT` rewrites ten real switches in place, one bundle each. One run of 200
commits and 25,999 probes gave 49 `mixed` and 1,322 `dropped`; the same switches at rest gave none. The updater waits for
16 probes between switches, so these counts say nothing about a real updater's window.

## Fitting it into memory

Events are spread over 251 files by tenant as they are recorded, so nothing is sorted and no rule needs packing. Tenants
aren't quite independent, though: a probe belongs to whoever holds its attachment at the time. A first pass finds the few
tenants that ever share one, and those are judged together at the end.

Measured on histories that the model itself made from full-size workloads (600 MB each), on a shared 32-core machine
with a load of about 40:

| history | heap, threads | wall | CPU |
|---|---|---|---|
| 5,959 commits, 6.4 M probes, first version (`b87b469`) | 4 GiB, 32 | 41 s | 890 s |
| the same, with `Rule.equals` and `hashCode` written by hand | 4 GiB, 32 | 14 to 17 s | 240 to 270 s |
| 148,520 commits, 6.5 M probes | 4 GiB, 32 | 26 s | 274 s |
| the same | 1.5 GiB, 8 | 40 s | 228 s |

We had expected inflating and decoding every file twice to dominate. They were under a tenth of the samples; about 70% were
in the generated `equals` and `hashCode` of records nested three deep.

## Workloads that can't blame the system wrongly

Close commits of a tenant may land in either order, and under faults some never land. A generator that tracks "the
current policy" and edits it would then produce invalid changes, and report them as wrong refusals. Instead every change
belongs to a *feature* with two shapes, and states one shape outright. Any subset in any order leaves a valid policy of a
known greatest size, from which the capacities follow. The price is that policies never drift.

The first rule for `either` in `chaos` (blocked for over half of the deadline, with a fault every 4 s) excused 60% of the
commits at 48 switches, and all of them in a 20 s run at 12 switches, which a test caught. Now a commit must get through
if it has any clear 2.5 s, and faults are a little sparser. That left 39%, most of them for two wrong reasons. A fault
on any switch of the tenant excused a commit, although it needs only those that it changes and its tenant's leftovers. And
30 s were excused after each kill of all controllers, although a commit's time starts only when a controller takes it.
Without those, seed 4101 has 12% at 240 switches instead of 36%. At 48 it has 30% instead of 39%, because there the majority is taken
again just as both cold starts may end, and the generator can't know when they do.

**A wrong guess.** We spaced controller faults by how long we thought a restart takes. The first real runs at 48 switches,
shortened and on a machine with a load of 200, broke no promise but reported 52 (`release`) and 28 (`chaos`) wrong
refusals. The logs showed the leader being killed while the upgrade, which took 99 s or more, had another controller down: no
majority for 13 s, against a deadline of 10. The workload was wrong to expect those commits. Wider gaps would only move the
guess, and excusing commits whenever the lab sees no majority would also excuse a slow restart. So such faults now carry
`afterRecovery` and wait. `ChaosIT` strips that mark and gives commits more time instead, so the pile-ups stay tested.

The first version of that was too kind: on the same overloaded machine `release` then passed with the kill and the pause
both after the last commit. A fault that begins over 60 s late now fails the run. A review found that this still let
`release`'s pause, due 30 s before the end, slip past the last commit, so that fails the run too.

**The same guess again.** `chaos` then failed three runs of four for late faults. Its schedule allows 10 s for a restart, but a fault
waited until the controller was *ready*, and the warm-up alone may take 10 s. It also waited for a whole upgrade, of 75 to 100 s.
The faults that had queued up then struck with no gap between them: three elections in 8 s after a cold start, and three
commits timed out. Wider gaps would have meant fewer faults, and running without the warm-up a system that nobody runs. Now a
fault waits only until the last one's controller *votes*, and 3 s more. It therefore also lands in the middle of upgrades, and beside a
controller that can't serve yet, which is harder than before. The commits go on for a tenth longer, because a fault that is due in
the last seconds could not be late at all. The limits on lateness are as they were.
