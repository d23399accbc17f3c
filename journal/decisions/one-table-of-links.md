# All compiles share one table of the unusable links
<!-- topic: Speed -->

**Problem.** For each file and edit, the deciding thread sorted all links that were down, added those of the isolated switches, and copied them into the call. It did so again for each repeat. The worker then parsed them back, and looked each one up in the fabric.

| option | verdict |
|---|---|
| Keep the list in the call, and remember the last one | Not built. Each call would still hold, and be charged for, thousands of ports |
| Bring the table up to date with each report | Not built. While a fabric starts, all its links change, and nobody asks |
| **An immutable table, made again when it is asked for after a change** | Chosen |

`LinkStates.unusable` gives the table, and a draft keeps it in its `Basis`. A link that fails later doesn't outdate a draft, or one that flaps could keep a large file from ever going out. An isolation does, as before.
Drains, `link list`, routes, isolation and fabric edits read the same cached links. The last three still add the unready links themselves, because a hall that has just been entered has 80,000, which are not listed.

## What it gains

`scripts/microbenchmark EditBenchmark 20 10 16 DARK`, with 16 links for each dark leaf. These are one thread's ms of CPU, from one run each, side by side on a crowded machine. Differences of a tenth mean nothing.

| applying; owning; workers | 0.9.0 | 0.10.0 | now |
|---|---|---|---|
| **No dark switch** | | | |
| Each of 1,000 edits from 20 callers | 0.41; 0.55; 4.3 | 0.46; 0.56; 4.4 | 0.46; 0.58; 4.4 |
| One edit of 1,000 machines | 8; 8; 7 | 9; 8; 7 | 9; 8; 6 |
| One edit of 10,000 machines | 58; 31; 30 | 62; 32; 31 | 60; 31; 33 |
| **120 dark switches** | | | |
| Each of 1,000 edits from 20 callers | 0.47; **1.29**; 5.7 | 0.51; **1.17**; 5.3 | 0.52; **0.69**; 5.4 |
| One edit of 1,000 machines | 11; 12; 8 | 12; 13; 9 | 11; 10; 8 |
| One edit of 10,000 machines | 65; 41; 36 | 66; 38; 33 | 63; 36; 32 |

So the dark switches cost a small edit 0.6 to 0.7 ms on the deciding thread, and now cost it 0.1. We expected the workers to gain too, and they gained nothing that shows. **What 0.10.0 added to an edit is a tenth at most.**
`scripts/measure-edits` was not run, since its times need a quiet machine.

## What stands in the way

An edit of a large tenant costs as much as the slices that it changes, on every controller's deciding thread. With 10,000 machines on 20 leaves those are 34 MB, for a record of 4 kB.
In a profile, a quarter of that thread's time packed the slices and took their digests, and about a third copied and compared entries. A slice is stored and hashed whole, so this needs another format.

With 500 leaves and 20 callers, the benchmark gets a 503 for a full queue, in all three releases. That was not traced.
