# Checking ambiguity by splitting on bits
<!-- topic: Speed -->

**The problem.** The check joined every pair of masks by hashing, so it cost masks times rules, even when all actions were the same.
A review sent an ordinary block list, with prefixes of mixed lengths, and stopped a deciding thread for 29 s.

| option | outcome |
|---|---|
| Join each pair of masks, as before | 39 s of CPU for a block list of 100,000 rules |
| Only skip a priority whose rules all have one action | Not built. It mends block lists, but not a list of permits and denials |
| An index kept beside each slice | Not built. It would take memory for 40 million rules, and work on every replica |
| **Split by action, and then by the bit on which most of 32 sampled pairs disagree** | Below |

Once the two sides have no action in common, every pair of a valid policy disagrees on some bit, so a bit that separates many pairs
always exists. Masks no longer matter. Up to 32 added rules are instead looked up in the slice, which is already sorted by port,
destination and source, and whole runs that can't overlap are skipped.

`AmbiguityBenchmark`, one run, by the wall clock on a machine with a load average of 70. All rules have one priority.

| list | 100,000 rules | steps | one more rule | 1,000,000 rules | steps |
|---|---|---|---|---|---|
| drops only, thousands of masks | 35 ms | 3 million | 134 µs | 0.17 s | 32 million |
| the same masks, 2 actions | 206 ms | 23 million | 42 µs | 2.7 s | 311 million |
| the same masks, 48 actions | 617 ms | 109 million | 25 µs | 11.4 s | 1,352 million |
| host routes, 48 actions | 348 ms | 55 million | 7 µs | 5.2 s | 638 million |

**The budget** is 2,000 million steps, so that the largest of these passes. It counts steps and not time, so a change gets the same
verdict from every owner. The tests reach the refusal with a smaller budget, and no input was built that exhausts the real one.
`AmbiguityTest` compares both ways of searching with comparing every pair.

**What is not in proportion to the change.** An added rule with neither a port nor a destination is compared with every rule of its
priority that has a destination of its own. And any edit still copies and hashes its whole slice ([workers](workers.md)).
Only the owner checks: neither applying a record nor an agent does.
