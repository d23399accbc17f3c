# Trials for moments that a storm seldom hits
<!-- topic: Testing -->

## The problem

The planted bugs were the longest job of `./check`, and the last to end. Summing the seeds up to each first catch gave 3,468 for 110 bugs, and three bugs had 2,073 of them.
That is also a weakness of the simulation: a real bug of those kinds would pass 300 seeds more often than not.

## Options

| option | verdict |
|---|---|
| Write the catching seed in the bug's file | Any change to a core reshuffles the seeds, and the simulation gets no better |
| Give the last bugs all threads | Hides the tail, and saves no CPU |
| **A last trial that makes the moment** | Chosen. Ordinary seeds draw it too |

| bug | first catch before | trial | of 100 seeds with that trial |
|---|---|---|---|
| An old stream is not superseded | 930 | Every agent redials four times, under a commit each 40 ms | 42 |
| A repair is confirmed while the cache still drops | 941 | Each switch reboots blank into a burst of packets | 18 |
| An edge is removed that may have power | 202 | The dead switch's trial first asks for the removal without that word | 61 |

The sum is now 1,709, and the latest catch is at seed 120. The job took 49 minutes of CPU in place of 127, in one run each on a busy machine, with 8 threads and with 24.

## Wrong guesses

- For the cache, the first trial corrupted a rule on every switch under traffic, and caught 0 of 100. The timeline of seed 941 showed what it takes: a *transit* switch with no slice at all, since an edge's repair changes the stamp and waits for that reason.
- The removal seemed to belong to the dead switch's trial as it was, which caught 0 of 100: it always said that the switch was off. Only a storm's retirement had ever left that out.

## Routes that change all at once

On `9dda0d82` that planted bug escaped its 100 seeds, and one of 600 caught it. Its limit was left alone. Every trial of the underlay now also drains four links in turn, while all switches but the link's ends are frozen.
Seed 1 then catches it, but only 2 of 300 do, where we had expected most of the 60 that play this trial. Why is not known, so it can escape again. `range-is-no-part-of-an-identity` is now as rare: its first catch is seed 992.
