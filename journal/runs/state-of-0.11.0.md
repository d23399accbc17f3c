# The state of 0.11.0

This release is [faster](speed-of-0.11.0.md), mends more bugs, and adds no feature. It runs at levels 12 to 14. Level 14 is pinned, so the next change of a format takes level 15 and a new release name. All work was done by models.

## What is mended

| cause | mended | mended in part |
|---|---|---|
| Leaks and lost packets in the tables | 3-T24, Y11, Y10a, AB1, NE4, TF1, TF2, TF4, TF5 | 3-T21, Y10, TF3 |
| Lateness and waiting | FS1, ST2, FS4, RC4, LI7, 11-N13, 11-N33, TC2 | FS3 and 11-N31, LV1 |
| The ledger, files and restores | LG8, ED7, OP1, TO7, 11-N12 | Y14 |
| Isolations and upgrades | AB6, OP5, OP6, OP7, TC4 | |

[The testers](tests-for-0.11.0.md) made eight finds, of which two were new in 0.10.0 and three came from the changes for speed. [Two second readers](second-reading-for-0.11.0.md) found a way to block operators' changes, and a changed flow at levels 12 and 13. Both are mended.
The check's 3,000 seeds found [a circle of waits](../bugs/lateness-became-a-refusal.md) in the fix of FS3, and [an older bug](../bugs/late-removal-cleared-a-working-slice.md). Nobody has read those two fixes but their author.

## What it costs

- The agent has [650 lines of its own](../decisions/a-thin-grpc-client.md) in place of gRPC's client.
- A quiet token's p99 beside a flood doubled, to 0.7 s. On a busy owner, `COLLECTED` can come 2 to 4 s later.
- From level 14, numbered virtual ports get seals too. A cold start with a dead spare and one wholly new voter must be forced.
- P300 is stronger than it was, with two new limits. The fault model now counts a step of the clocks just before an outage as part of it.
- `WaitingWritesTest`, `FairQueueTest`, `CallLinesTest` and `GroupsTest` allow what the design now does. The lab's `ExpectedChanges` takes the added gateway rules from the product, and one planted bug removes two guards at once.

## What was not done

- The fixes of the datapath, restores and isolations were tried on real processes only by their authors. The scripts of 3-T24, Y10 and OP6 were not run again, and LV1's nine tenants were not.
- No live upgrade from 0.10.0 was run, nor fresh seeds beyond the check's. `audit.load` failed three times and passed once on four crowded cores, where 0.10.0 failed too. Its upgrade with hubs never reaches the new level.
- SC1 to SC4, the rest of 11-N31, and most older rows of the known issues have no test that is expected to fail. TF4 has no file of its own.
- Some new tests were not seen failing: four cases of `MassRefillTest`, three tests of the log and the store, and the one for former holders' leftover entries. Two rules of the client's hedging have no test.
- The branches that only levels below 12 ran are still there. Only compiles read the one table of links. The simulation has no trial of a large fabric.
- 11-N36 [showed again](cloud-with-edits.md), and looks like U7.

## Leads

- A dead process's parcel that lands after its successor's resets the sequence in `EntryDecoder`. Chained parcels are then dropped while `Proposer` counts them as committed, until their records are proposed again. This is by reading, and should only delay.
- Packets at the raise to level 14, while seals are being set: the tests of Open vSwitch wait for the seals before they send.
- A rule in JSON that has exactly the form of `Rule.looksErrorsUp` gets another flow for fragments than 0.10.0 gave it.
- The leader's death or loss of power while all controllers write at level 14, the raise under load, and distant sites.
- The agent's client with relays, huge messages and a full window. One huge slice beside 49 agents on one thread.
- Reading ahead beside evictions from the cache. Shares on uneven machines, where a small fabric once showed a split of 20 and 40.
- A restore beside partly closed links, and a failover in the middle of one.

## The runs

| run | build | verdict |
|---|---|---|
| `./check labs kernel audit neutron`, on a crowded machine | `d0a80055e` | 212 passed. `ReleaseIT` failed for a link in the manual, which we wrongly took for a file that was still to come |
| `./check simulation`, and then the seeds after its first failure | `07676d764` | Every planted bug was caught. Seeds 1157, 1640, 1945 and 2155 failed, and their two causes are mended |
| `./check`, in 40 minutes | `db99ea3ae` | 4,479 passed. `ReleaseIT` failed again: the link's text ran over two lines, so the package kept it |

Only that line, the results and the journal changed after the last of these.
