# Long work leaves the deciding thread
<!-- topic: Speed -->

**The problem.** One tenant's dry run held all others for up to 185 s, and four new links stopped every controller for a second.
The review's scripts showed both. All figures here are from three cores of a machine whose load average was 70 to 130.

## What goes to a worker

| option | outcome |
|---|---|
| Every commit | Not built. It adds two hand-offs to each small commit, and a wave's steps depend on each other |
| Those over some number of bytes | Not built. One rule for a huge slice, or a rollback, is a few bytes |
| **Whatever exhausts a small budget of steps on the deciding thread** | The budget that bounds [the check](ambiguity.md) also decides where it runs |

A large change is two jobs: working out its edits, and examining its rules. Between them the deciding thread judges the room, with the
function that the ledger uses. So what can't fit is never examined, and there is no second estimate of room to keep right.

A result names the policy and fabric that it was made for, and is dropped if they have changed. The simulation catches both bugs that
ignore this. Two things keep a long check from starting again for ever: the tenant's later commits wait for it, and an edit
of other switches doesn't count. A dry run holds up no commit. Its answer is fixed when its examination begins, and is true of that moment.

Virtual threads are never interrupted for each other, so a body of over 1 MiB is now parsed on a platform thread. Large records and
messages are encoded off the deciding thread. Watches share one look at the ledger, and a switch's page reads only its own tenants.
These four were changed from reading the code, and their gains were not measured apart.

## A fabric edit

`ApplyBenchmark` rewires 48 of 2,400 switches, with 18,400 links and 180,000 tenants. The times are the applying thread's CPU.

| | ms |
|---|---|
| Every tenant read for each rewired switch, as before | 8,150 and 9,909 |
| Rules counted by output port (`efcdef2`), under a profiler | 82 to 156 |
| The record is a patch, and the store has a key for each link (`a8f0dff2`) | 21 to 27, and 56 the first time |
| **Only the patch's ports are looked at** | 7 to 10, and 32 the first time |

The wrong guess was that the tenants were the whole cost. Reading the whole fabric from the record was next.
A lab run then showed a third: commits that add to a rewired switch wait until it has heard of its links, and its survey queued
behind those of all other switches, at two a millisecond. It now goes first.

## What is left

| applying, in ms of CPU, after the first round | begin | commit | collect |
|---|---|---|---|
| 100,000 rules | 9 to 12 | 3 to 5 | |
| one rule more in that slice | 6 to 8 | 3 to 5 | 1 to 2 |
| 1,000,000 rules | 72 to 96 | 46 to 68 | |
| one rule more in that slice | 47 to 54 | 48 to 63 | 10 to 11 |

So the largest commit still misses the goal of a few milliseconds. Decoding on the log's own thread was not built: later records
would wait behind it there just the same. The cure is a record whose body replicas don't decode.
One lab run of a million rules on 50 switches, before the encoding was moved, held other tenants for up to 11 s. The agents and
switches that installed them shared the controllers' three cores, and commits took 0.27 s there with nothing going on.

Parsing 26 MB of JSON takes about 1.1 s of CPU on that machine, off the deciding thread. A refusal can't come sooner than that:
28 MB that can't fit were refused after 3.7 s, and 80 MiB after 10 to 25 s. A change that named 900,000 switches still got a 503 and no
refusal from one controller of two, so a change may now name 100,000 at most.

## Results

| | before, by the review | now |
|---|---|---|
| Other tenants' slowest commit, beside 200,000 rules that can't fit | 47.5 s | 0.25 s |
| Another tenant's longest time without a commit, beside three large dry runs | 147 s | 1 s |
| Longest time without any commit after four new links, with 60,000 tenants | 0.6 to 1.1 s | 0.09 to 0.24 s; 0.1 s with no edit |

`gray` at scale 0.005 and 20 commits/s, with its faults taken out, ran once, before rewired switches were surveyed first. Other tenants'
p99 was 229 ms as usual, 187 ms beside a costly request and 331 ms beside a fabric edit. The machine's noise is most of each.
