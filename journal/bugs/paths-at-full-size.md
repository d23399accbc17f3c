# Why `paths` failed with 2,400 switches

**Found by** [a run of that workload](../runs/first-tests-for-0.5.0.md). Both causes lay in the test rig.

## 161,532 leftover rules

**The cause.** That is four for each of the 40,383 links: the two entries at each end that [turn BFD back](blank-spine-draws-traffic.md). The lab took the Ethernet address that they match for a tenant's number.
Every run with an underlay failed so, at any size.

**The fix.** The lab's reader knows them: in table 0, for one of the two addresses, and sending the packet back. Any other entry for those addresses is still a leftover.

**The test** is in `ObservingTest`.

## A switch process was silent for 5 s

**How it showed.** In a second run, at `a963ec6e`, the p99 of a probe's journey was under 100 ms in each second, but for the five seconds after each drain of a spine, when it reached 2.3 s.
With 720 switches on six cores it reached 12 s, and the lab gave probes up.

**The cause.** After any edit of the fabric, each agent sets the limits of its eight tables again. The built-in switch answers each request with a description of all 64 tables,
and worked out the lists of fields anew for each. That was 70% of a profile of its control threads, and a switch forwards nothing meanwhile.

**Wrong guesses.** The whole sweeps of K37, and the heap: no switch process had a full collection.

**The fix.** The lists are encoded once.

**The test** is `TableFeaturesCodecTest`. [The runs](../runs/failed-runs-again.md) have the effect.
