# What a failover costs
<!-- topic: Speed -->

**Problem.** In `release` at full size, many of the slowest commits are small ones that met a controller's stop, a killed leader or a paused one.

## A silent leader's shards move with the election

A paused leader was replaced after about 270 ms, and kept its shards until its heartbeats had been missing for 400. A killed one can look the same while the kernel frees its memory.
Now the new leader takes its predecessor's shards at once, if that one has also missed three heartbeats. A predecessor that is heard keeps them, and a starved cluster is as patient as before.
On a stepped clock, with the election after 250 ms, the shards move within 5 ms of it. The cost is a needless move when a leader stands still for 250 to 400 ms.

A shorter election time-out was not tried, for [the reasons given earlier](election-time-outs.md).

## Few surveys are unanswered at a time

After a move, each new owner surveys every switch, at two in a millisecond whether or not anybody keeps up. Each agent then syncs the new epoch to its disk, and a commit's write waits behind all that.
Now at most 32 such surveys are unanswered, unless they bring guards or somebody waits for them. One that takes over 100 ms no longer counts, so the slowest pace is 320 a second.
Prompt switches are surveyed as fast as before. Slow ones hear of the epoch later, by up to 7 s in a fabric of 2,400, unless an order reaches them first.

**This rests on reading the code. Its gain was not measured by itself**, and not at full size, where it should matter. With both changes, on [full cores](rehearsing-while-spared.md), the slowest commit beside a killed leader took
1,171, 835 and 830 ms, against 919, 1,183 and 1,175.

Both of the following [were built later](surveys-after-a-handover.md), after a measurement at full size.

| not built | why |
|---|---|
| A slower pace for all | More wide commits would carry 500 surveys and syncs in their prepare |
| No survey ahead of a write, when only the epoch is new | Its findings decide which slices are suspect, and that needs the simulation's proof first |
