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

## Tenant by tenant

The goal for 0.3.0 is 60 s for all switches, and 500,000 entries a second allow 80 at best. The default is now 2,000,000, and refills also wait while a controller has 40,000 orders unanswered, so that slow agents set the pace.

The order changed too. Switch after switch, a tenant was read from the store once for each of its ten switches, and hardly any path was whole before the end. Now a tenant that is refilled on one switch is refilled on all its blank ones,
also on those that have been surveyed and not yet listed. That scatters the writes, so they go out in bursts, of up to 250 ms when every switch is blank, in which those for one switch share a message.

`WorkloadBenchmark` timed it on 2,400 switches with a quarter of the tenants (442,000 slices, 10 million rules), with one controller and agents that are only maps. There was one run of each.

| | stepped clock, s | deciding thread for each slice, µs |
|---|---|---|
| Before | 18.2 | 23.8 |
| After | 5.2 | 18.0 |

So the rate gives the time, and the order a quarter of the CPU. At full size that comes to 21 s at the limit, and 11 s of each of three deciding threads. **Real agents and switches were not in this measurement.**

## What remains

The 5 s hold for as many switches as can be written in that time, not for any number. See [the runs](runs/many-machines.md).
