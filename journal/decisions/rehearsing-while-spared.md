# A restarted controller rehearses while the others can spare it
<!-- topic: Speed -->

**Problem.** A controller owned half of the shards about 14 s after its start, and every append needed it. At full size and 500 commits a second, the p99 was 2.1 s during the controllers' upgrade. At 20 a second,
commits stalled for 0.5 to 1.2 s when the second and the third controller stopped, and not when the first did. The only difference is that a new process then carries the load.

Waiting is not enough. A controller that owns no shards only applies records, so real traffic never runs the owner's code on it. [`CoreWarmUp`](quick-starts.md) covered the core alone, on a store in memory, and ended when the agents had connected.
The one optimising thread was still busy minutes later.

## Options

| option | verdict |
|---|---|
| Hold the shards back until applying is as cheap as on the others | Not built. It says nothing of the owner's code, and at 20 commits a second it takes minutes |
| A longer `CoreWarmUp` | Not built. It leaves out the API, the log's leader, RocksDB and the streams, and teaches the compiler types that the real process doesn't have |
| **Rehearse on two real controllers in the same process, and take no shards meanwhile** | Chosen |
| Rehearse at a low priority | Rejected by reasoning. On Linux a thread inherits its priority, so shared pools would stay low for good, and a starved thread delays every safepoint |
| Start the successor beside the old controller | Not built. See below |

[The first rehearsal](warm-up.md) was removed because it starved small machines, and ran whether or not the controller was missed. This one differs in that a core decides (`WarmUpPeriod`).
It begins after the controller votes, and only if the other working controllers are a majority without it. It ends as soon as they are not. A fabric of under 100 switches has none.
Heartbeats say that the controller is warming up, which makes it the last choice for a dead controller's shards, but still a choice. An earlier release ignores that word, and the rehearsal ends when its shards come.

## What it gains

In a lab of 120 switches on four crowded cores, one controller was restarted and then met 24 wide commits in 8 s, twice. These are its threads' ms of CPU, from one run of each. That rehearsal had 1,809 commits.

| | deciding thread | API | compilers |
|---|---|---|---|
| No rehearsal | 889, 453 | 489, 364 | 7,017, 3,428 |
| Rehearsed | 348, 306 | 267, 262 | 703, 833 |

Then `7ba308c8` and a build with this change, [the agents' changes](a-new-agents-first-writes.md) and [those for failovers](what-a-failover-costs.md) ran in turn, three times each. Each run had two labs of 600 switches on one machine of 32 EPYC cores,
with no probes and no checker: one at 20 commits a second on 11 cores, and one at 500 on the other 21. The scripts are in `trial/` at `ce7e1ad4`. **That was too much for the machine**, so both labs were short of CPU throughout,
and a rehearsal made only 0 to 510 commits. The first run of the old build also waited 570 s for its host, and gave no figures at 500 a second. These are ms, in the 55 s from the start of the upgrade.

| | before | after |
|---|---|---|
| 20 a second: p99 | 974, 691, 460 | 385, 310, 422 |
| The median wide commit | 425, 229, 208 | 178, 156, 174 |
| The upgrade took, in s | 54, 37, 37 | 72, 69, 69 |
| 500 a second: p99 | 2,045, 1,933 | 1,913, 1,075, 1,365 |
| The upgrade took, in s | 70, 66 | 96, 84, 89 |

The new build's upgrade outlasted those 55 s, so its figures leave out the third controller's return, and at 500 a second its stop too. **The must of 400 ms at 500 a second is not shown.** Nothing was run at full size.


## What it costs

- An upgrade takes 6 to 11 s longer for each controller. So a fault that comes a fixed time later is likelier to meet a controller that is away. In the runs above the leader was killed about 70 s after the upgrade began. At 500 a second the new build's third controller was then
  restarting, the majority was lost, and the p99 of those 8 s was 6 to 17 s against 4 to 5 s. No commit was refused.
- The leader was then paused while the killed controller was rehearsing, and on those full cores the slowest commit at 20 a second took 1.7 to 3.6 s, against 1.1 to 1.3. The one warm controller first gets every shard, and the rehearsal's compilations go on after it has ended.
- A start took 61 s of CPU until it was ready, against 25. The compilers were over half of that, and would have had to do most of it later. On a machine that controllers share with others, those feel it.
- The private controllers' memory was not measured. Their heap is the real one's, and their stores are closed afterwards.
- The optimising compiler has three threads and not one. [Earlier](quick-starts.md), that made a start on four crowded cores 1.5 s slower. The time until a controller votes was not measured again.

## What failed

- The first rehearsal had 81 switches, and spent half of its time on their certificates and handshakes. It now has 40, which is enough for the code that treats wide tenants differently.
- One commit in twelve waited for its collection, which takes half a second, so it made only 44 commits a second.
- Closing the private cluster makes the JVM throw away about 200 compiled methods. That is why it is closed before the shards come, and not afterwards.
- It lasts a fixed time, and compares itself with nobody. In the lab above, the compilations fell from about 1,500 in 5 s to 400 after 20 s, and never to none, so there was no clear moment to stop at.

## Starting the successor beside the old one

This was not built, so the two cures were not compared. With the rehearsal in place, what it would still gain is the 5 to 7 s in which a restarted controller doesn't vote, and in which one more failure stops commits.
Two designs were considered.

- The successor joins as a fourth member, on other ports and in another folder. That copies the ledger in every upgrade, changes the members six times, and needs a second address for each controller at every agent and client.
- The successor rehearses first, with no port or folder of the real controller. Then it has the old one stop, and takes its folder and ports. A warm process should vote again within a second or two. It needs no change of members, and
  `Rehearsal` can run that way as it is. But it needs two instances of the systemd unit, as agents have, and memory for two processes. It would also leave the agents' handshakes in the time without shards. We would build this one.
