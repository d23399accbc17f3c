# Refilling in a window, tenant after tenant
<!-- topic: Speed -->

## The problem

After a site's loss of power, 2,400 blank switches took 220 s to get 40 million rules, and [commits stopped for two minutes](../bugs/refill-starved-commits.md). The aim was 60 s, with a p99 of 1 s for commits.
Small refills hurt too. In `cloud`, each reboot of three leaves made all commits take about a second, and 87% of what the reconciler then did was reading whole tenants for one slice each.

[An earlier try](refilling-tables.md#tenant-by-tenant-tried-and-taken-out) raised the rate and went tenant by tenant. It made things worse, since it had no useful window and made bundles small.

## The result

On fourteen separate machines, one run each:

| | 0.9.0 | 0.10.0 | `245860af2` |
|---|---|---|---|
| All rules are back after | 220 s | About 190 s | Under 60 s |
| All switches are heard after | 30 s | | 19 s |
| Commits | Stopped for two minutes | | Flowed from about 25 s, with a median of 0.1 to 0.2 s. The slowest then took 0.6 s, and none was refused |

That commit has other work on speed too. It lacks the workers' reading ahead, and the last changes for a few switches and for unplaced ones.
In ST2's script, the slowest commit beside a refill of 60 switches took 0.34 s. The tester had measured 2.2 to 14.5 s.

## What each change gains

The times are the deciding thread's CPU for each slice. They come from `WorkloadBenchmark`'s refill on a stored ledger with one controller's share of the full size: 2,400 switches and 585,000 slices.
Each is one run on a crowded machine, and includes about 4 µs of the benchmark's own.

| change | gain |
|---|---|
| A window of 64,000 entries, in batches of 32 slices. Nothing begins while the ledger is in doubt | With slow switches, `MassRefillTest` has 6,400 writes unanswered, where it had all 20,000. A slice then cost 61 µs |
| All switches go through their tenants in one order, and the one furthest behind goes next | Each tenant is read about once. Halfway through, over a quarter of that test's 2,000 tenants are whole, where 5 were |
| `SliceWriter` asks which switches are in doubt only about versions that the ledger has not settled. A tenant's name is looked up once | Those were 36% and 13% of the 61 µs |
| A missing slice of a finished tenant needs no `Rollout`, and only that slice is read | 43 µs, with the row above. This is the path of a few switches, where reading a whole tenant took about 125 µs for each slice |
| While most switches are blank, tenants are read whole after all | 28 to 30 µs |
| Workers read those ahead of the refill | 20 µs, and 13 on a worker |
| A start reads the store into the page cache | From a cold cache, the benchmark's refill took 23 s and not 32 s. The separate machines' disks were slower |
| An unplaced switch waits while placed ones are refilled | Its slices are sent once, and not twice |
| `Rollouts.stirAll` looks at 128 rollouts in a flush, timers are kept in order, and a rollout that only awaits repairs rests | News advances none of the repairs that wait. It was not timed by itself |
| Wrong slices are kept by shard, and are recorded and surveyed less often when thousands of switches have them | `SuspectSliceRecorder` was 22% of a deciding thread in 0.10.0's refill. It was not timed again |

`--refill-rate` is now 4,000,000, since the window does what the rate was for.

## Wrong guesses, and what was not built

- **Reading only the slice would always be cheapest.** Two point reads for each of a tenant's slices cost twice as much as one scan for all of them.
- **Unplaced switches can wait.** The first version refilled 16 of them, and let the rest wait 30 s. A tester booted 20 leaves before their spine, and four cut their own hosts off for that long on idle controllers (TS1).
- **One window would suit all sizes.** Six leaves needed a second round trip and several flushes, each of which takes half a second on an overloaded controller. So up to 16 switches get their share at once.
- **A rollout for each tenant, with its writes held back until a switch has a batch,** was not built. It needs a buffer for each stream, which every other order must flush.
- **Believing an unplaced switch's answers once it is placed** would save the second write. But an agent reports only the first drift before a survey, so a late confirmation could hide a second one.
- **Stirring only the rollouts that a changed switch concerns** was not built. Paths, isolations and the underlay make a rollout depend on switches that it doesn't write to. In `cloud`, advancing rollouts is mostly planning and writing.
- **A restore's writes** are unchanged. They already had a window, and no commit runs beside them.
- **A trial of the simulation with a large fabric** was not added. `MassRefillTest` counts the work of each event with real cores, and no faults.

## What it costs

- A controller now lists all missing slices at once, where it kept 50,000. By estimate that is 100 MB during a refill at full size.
- In a refill of many switches, no switch is full until nearly the end, and one that reboots meanwhile ends with the others. Tenants are whole much sooner.
- While thousands of switches are wrong, the ledger hears of another one after up to 1.2 s, and not 0.1 s.
- Every start reads the store once, which is 700 MB at full size.

## What still stands in the way

Of the 19 s until the switches are heard, about 12 are the controllers' start. With 480 switches on four cores, that time went to compilers and TLS handshakes, and the deciding thread had under a tenth of a controller's CPU.
A few switches' refill still passes through the owner's inbox several times. In `cloud`, a cold owner that was 0.6 s behind made one leaf miss its 5 s, before the changes for a few switches.
The next run, of `c40af60bf`, dropped no probe. In its controllers' upgrade, refills were 6% of the two owners' deciding threads, but they come in bursts. In a second in which leaves returned, an owner wrote 1,800 slices and made 190 surveys,
and its batches took 97% of the time, against 45 to 75% beside that. Some commits then still took over 0.6 s. Three point reads for each slice are most of that refill's cost, and a worker could make them while the switch's links open.
