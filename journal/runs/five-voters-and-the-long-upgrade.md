# The audit with five voters, and `RollingUpgradeIT` with 240 s

## Seed 4110001

[Its first run](first-tests-for-0.4.0.md), at `9af0c8e3` on three cores, had 26 `needless-503`, 8 `no-outcome` and 5 `members`. Its record was not kept, so the command was run again unchanged.

| build | cores | result |
|---|---|---|
| `6a131e5b` | 4 | Only the 5 `members`. 566 commits |
| 0.5.0, with the mended judge | 3 | Passed. 200 commits |
| `9af0c8e3`, with the mended judge | 3 | **Failed**, with 6 `no-outcome` in one burst: the owner did not answer in time. 250 commits |

**`members` was the judge's fault.** It compared the final voters with c1, c2 and c3, and now compares them with the lab's founders.

**The 503s come from a lack of CPU.** The lab has five controllers, a JVM for each switch and agent, and the load. In the second run we read `/proc`: the three cores were idle for under 1 s of 250, and one controller's deciding thread ran for 6.5 s
and waited 110 s for a core. Of the 39 503s that came 2 s or more after any fault, 24 were for a token that couldn't be checked in time, and 9 for a commit that had waited too long for its turn.
The judge excuses those only while its own process is late too. No run had a `needless-503`, so that the first run's had this cause is inferred. And a pass on so few cores says little, and the run needs more of them.

## `RollingUpgradeIT`

It has its 240 s of commits again, and the 5 s that wait for the raise. [Its one failure](../decisions/refusals-that-were-right.md) was a refusal by 0.2.0, from which it no longer starts.
From `9af0c8e3`, on four cores that other tests shared, it passed in its one run: 4,900 commits, none refused, and none of 303,495 probes lost. Nothing in the product was changed for it.
