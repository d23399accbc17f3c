# Partial faults, `lab fault`, and the workloads `peak` and `gray`
<!-- topic: Testing -->

The lab could kill, pause and isolate a controller, and the system survived that. A review found that a slow disk, a cut between two
parties and a hung switch stopped commits, and the lab had none of them. In a first short `gray`, commits took up to 7.2 s.
All figures here are from four cores of a busy, shared machine.

## A slow disk that costs nothing while it is fast

The test disk could already delay a sync, but it also copies all that is synced. We timed 20,000 writes of 4 KiB with a sync each, in memory, three times.

| option | CPU for each | left on disk |
|---|---|---|
| No library | 3 µs | |
| The test disk as it was | 16 to 23 µs | 79 MiB, and growing |
| **The same library without its record** | 7 µs | nothing |

So `lab up` always has the last, if there is a C compiler, and only a lab that may lose power pays for the record.

## Who does a fault to a lab that stays up

If each `lab fault` did its own, two that overlap would wake each other's switches, and a killed command would leave its fault behind. That was not built.
One process for each lab does them all, with the code that a run uses. A command holds a connection to it, and the fault ends when that closes.
Relays need a process that stays anyway. Without `--relays` it starts at the first fault, and finds the lab's processes in `pids/`.
It first waited to hear of the leader before it took any fault, and a first `cutLink` began 12 s late. Now only a fault that names a controller waits.

## Adding to `chaos` without softening it

| option | commits that may be refused, of 8,060 |
|---|---|
| `chaos` as it was | 1,708 |
| The new faults on top, at random times, for 1 to 7 s | 3,335 |
| **On top, for 1 to 4 s, each where it leaves every commit its clear 2.5 s** | 1,708 |

We had guessed that the second would excuse few more. But some controller is nearly always restarting, so a slow disk or a cut may take the majority.
With the third, a seed's commits and earlier faults are the same bytes as before. The loser was not committed. Long partial faults are left to `gray` and the audit.

## Costly requests in a format that others read

Dry runs and fabric edits are in a file of their own, which other tools don't open. A rollback is an ordinary change with one more field, so a tool that ignores
the field gets the same policy, and the checker needs no notion of rollbacks. The checker did need a new search for ambiguous rules: it filed every rule once for each
mask, which would be 200 million entries for one of `gray`'s ACLs.

## What is still open

- An ACL of 100,000 rules takes its switch 1.1 to 2.4 s to prepare. Other tenants' p99 was 3.3 s beside it and 0.6 s without, on a fabric so small
  that most of them use that switch. We did not tell the switch's share from that of the starved cores.
- `peak` spaces its faults by what a restart should take. On four cores a restart took three times that, and [the run failed](../runs/lab-runs.md).
