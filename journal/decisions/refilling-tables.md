# Refilling many empty tables
<!-- topic: Overload and recovery -->

## The problem

A rebooted switch should forward again within 5 s. On one machine the lab reboots a few switches at a time, and they did.
On separate machines, cutting the power of all 48 switches of a small lab lost 4,208 probes after their 5 s were up.

The first guess was the controllers' cold start, which took 12 s. But the agents' logs showed a switch that was serving,
and getting almost nothing for ten seconds, while the controllers worked through the switches before it. All repair
shared 50,000 entries a second, so 800,000 rules took 16 s, and only 15 full-size switches could make it in 5 s.

## Options

| | |
|---|---|
| Raise `--repair-rate` | Not tried. It also speeds up the case that the limit is for: something keeps rewriting tables, and repair fights it |
| No limit for empty tables | Not tried. After a whole site's power loss, 40 million entries would queue ahead of commits |
| **A missing slice counts a tenth** | The slowest switch was 90% full 2.2 s after its first write, against 15.1 s, and no probe was lost |

A missing slice is an outage that is going on, and 500,000 entries a second is a little above what loading reaches at full
size. So the limit still exists, and no longer decides for one host of switches.

That factor later became a limit of its own, `--refill-rate`, for a switch that lacks most of its slices. As a factor it let a few
slices that were deleted from a working switch come back at ten times the rate that the operator had set.

## The same at full size

With all 2,400 switches empty, the rate was not what held things up. After 300 s a quarter of the rules were still missing,
and two controllers had not applied a ledger record for minutes. Their stacks showed why: to learn what a switch lacks, the
reconciler asked every tenant of its shards whether it had a slice there. One switch hides that, but 2,400 make 400 million
questions, all queued on the deciding thread ahead of the ledger's records.

Limiting the listings in flight would have kept the controllers responsive and taken as long. Instead the ledger keeps a set of
tenant numbers for each switch, beside the digests (`812bb5b`). The same test then had all tables full 104 s after the loss, with the
deciding threads a quarter busy. What the sets cost in memory and in each commit was not measured.

## Tenant by tenant, tried and taken out

The goal for 0.3.0 is 60 s for all switches, and 500,000 entries a second allow 80 at best. `e0c643e8` raised that to 2,000,000, and made refills wait while a controller had 40,000 orders unanswered.
It changed the order too. Switch after switch, a tenant is read from the store once for each of its ten switches, and few paths are whole before the end. So it refilled a tenant on all its blank switches at once, in bursts.

`WorkloadBenchmark` liked it. That has one controller, agents that are only maps, and a stepped clock; we gave it 2,400 switches and 10 million rules. Real processes did not: 240 full switches rebooted at once, on 32 cores. There was one run of each.

| | stepped clock, s | deciding thread for each slice, µs | real refill, s | probes dropped after 5 s | slowest commit | the host kept its CPUs waiting, s |
|---|---|---|---|---|---|---|
| Before | 18.2 | 23.8 | 10.6 | 1,395 | 4.6 s | 1 |
| After | 5.2 | 18.0 | 11.8 | 3,474 | Over 10 s, and three wrongly refused | 151 |

The second run's host was busier, but it shows no gain and real harm, so we took the change out. New agents seem to take no more than the old rate, and commits then queue behind the rest. Smaller bundles may have added to it; we didn't tell the two apart.
A next try needs a far smaller window of unanswered refills, for each switch. **The 60 s are missed.**

## What remains

Seed 52004 of [the check under load](../runs/check-of-the-features-of-0.3.0.md) was run once more, unchanged, on `2ac0731b`, and **failed again**: 11 dumps showed a late refill, 102 probes were dropped after a reboot, and one commit had no outcome after 7 s.
It had four cores at a load of 140 to 178, where the first run had a share of eight at 35 to 93. One leaf's agent took 5 s to start, waited out a pause of all controllers and an election, and had its dozen slices 2.1 s after it began to serve.
Controllers' events waited 0.7 s while they got 4% of a core, and the check's own client lagged by 2 s. So starvation is the likely cause, which we have not proved. U7 stays open.

The 5 s hold for as many switches as can be written in that time, not for any number. See [the runs](../runs/many-machines.md).
