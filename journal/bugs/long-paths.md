# A version was collected while short pauses held a packet on a path of over four links (K10)

**Found by** reading [the fix for slow links](slow-links.md).

**How it showed.** In a core, each switch of a row of seven or thirteen paused for 40 or 80 ms in turn, and then the last for 2 s. The version went during that last pause. It was never seen on real processes.

**The cause.** Each asking of the links shows that a packet has got one link further, and there were always four.

**The fix.** There is one for each link of the version's longest path, and at least four. `LongestPath` follows sets of packets from every edge through the rules, with their ingress port and DSCP, so
rules for both directions are not taken for a loop, and a packet that is marked anew may cross a link twice. A packet that really loops is lost anyway, and counts for one lap.
Askings that outlast the grace period give way to a commit that needs the room or row, as a slow link does. No message or record has changed.

**Turned down,** by reasoning: an asking for each link that the version uses, which needs no search. A tenant on hundreds of switches would be collected some 10 s late after every commit.

**The tests.** `LongPathTest`'s three rows of pauses fail with four askings. `LongestPathTest` compares the search with single packets in 2,000 random policies.

**The cost.**

- In a core, each link beyond four delays collection by about 45 ms, and takes one more frame on every link of the version.
- The search runs on the deciding thread, once for each version. For the 9,000 tenants of `release --scale 0.05` it took 22 µs at the median and 1.2 ms at most, and found no path of over four links.
  For the 900 of a `steady` it took 86 µs and 1.9 ms. Its effect on a run at full size was not measured.

## What is left

The search gives up after 250,000 steps, and the longest path that it has found by then counts. In those workloads it gave up on 70 of the 9,900 tenants, the smallest with 2,054 rules.
Rules that overlap a great deal can use the steps up sooner. Such a tenant's longer path can go unnoticed, which `KnownStalledSwitchBugsTest` shows. The search grows with the square of the rules, so no bound would do for every tenant.

**A second reader** followed a packet along a row of ten switch processes with pauses of 40 to 200 ms, and then one of 2 s. All 12 arrived, but so they did with four askings, so that run shows no gain, and only `LongPathTest`, which then fails, does.
On those three busy cores a commit was collected after 1.5 to 2.8 s, against 1.0 to 1.6 s with four askings.
