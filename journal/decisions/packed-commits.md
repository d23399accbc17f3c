# A wide commit's writes leave first, and its rules arrive packed
<!-- topic: Speed -->

## The problem

Wide commits are the p99 of `release`. [The last look](a-wide-commit-step-by-step.md) left a chain of steps of a few ms each, all on one thread after another.
We profiled a lab of 600 switches and ten wide tenants, with 0.8 commits a second of 10,000 rules each. Its four cores were crowded, so only the shares mean anything.
The controllers' optimising compiler was busy throughout, so this is the half-compiled code that a release day runs. In ms of processor time for each commit:

| thread | work | ms |
|---|---|---|
| The API's, and helpers | Inspecting, parsing, reading and packing the rules | 12 |
| A worker, and helpers | Drafting 4, and examining 7 | 11 |
| The owner's deciding thread, at the begin | The sums 2.2, making the policy again 1.8, judging it again 0.6 | 5 |
| The same, at the commit | The sums and the store | 1.4 |
| The same, in all three rounds | Working out the slices 3.3, and making the writes 5.1 | 9 |
| `order-sender`, in all three rounds | Encoding each order, and waking its stream's thread | 11 |

No write left until the deciding thread had counted all sums and made all 500 writes. Then one thread encoded them, one by one.

## The changes

1. **The sums are counted after the writes have left** (`Tenants.putOff`). Whether a wave begins is still judged by the sums, in the log's order. Only adding its own share is put off, until a sum is read or the record ends.
2. **The owner applies its own draft**, if the wave has one step. The other replicas work from the record, and the simulation compares them.
3. **Effects leave in batches of 64 during a flush**, unless the thread is behind. The first switches work while the last writes are made.
4. **The streams' own threads encode the orders** (`OrderSender`). Each is woken once for all its streams.
5. **The Java client packs a change of 1,000 rules or more** (`PackedRequests`), from level 11. The controller still unpacks and checks each item, since it can't trust a client. Only items of 24 bytes go that way.
6. **Small slices take fewer steps.** The examination unpacks each rule once and not four times, and compares a few rules directly. An edit looks first where its last entry lay.
7. **An agent no longer looks at every tenant in each check.** It did so to find IPv6 addresses. With full tables that was 18 of its threads' 86 ms a second for 60 agents, or about 0.7 core at full size, and it ran on the threads that take the writes.
   It also no longer compares all its links after each event, and writing a match looks at 20 fields where it looked at 36.

## What they gained

`lab generate steady --scale 0.25 --rate 1.2 --classes wide --seconds 20 --seed 8811`, with only the ten tenants that commit, 60 switches to a process, 20,000 probes a second and 3 s of warm-up.
The builds ran in turn on 32 AMD EPYC cores that ran nothing else, and every run kept every promise. Each run has 24 commits, on controllers that have seen few before. The first run waited 21 processor-seconds for its host, and the others 1 to 4.

| ms | before, `7131367c` | with all seven | what bears on it |
|---|---|---|---|
| In the client | 2, 3, 4 | 7, 7, 7 | 5 |
| On the network, and parsing | 25, 13, 12 | 7, 8, 7 | 5 |
| Receiving | 22, 13, 11 | 8, 8, 7 | 5 |
| Drafting and judging | 26, 14, 13 | 10, 10, 9 | 6 |
| Begin | 46, 22, 22 | 16, 18, 17 | 1, 2 |
| Prepare | 59, 43, 39 | 37, 38, 34 | 3, 4, 7 |
| Commit | 14, 9, 9 | 9, 8, 8 | 1 |
| Flip, and the third append | 38, 30, 26 | 28, 26, 26 | 3, 4, 7 |
| **p50** | **240, 147, 135** | **121, 120, 114** | |
| The slowest | 350, 290, 249 | 267, 277, 195 | |

**The median is 0.81 of what it was.** The changes were not timed one by one. By the phases, and leaving out the first run, packing gains about 6 ms, the examination 4, the begin 5 and the two rounds 6.
Changes 3 and 4 can't be told apart, and the flip's gain is within the noise. These tables were nearly empty, so the scan of change 7 hardly shows here.

### Against 0.6.0, and by other ways in

The same workload and kind of machine, with `6bacc579` and then `648474fc` in turn. The later build also has the rest of 0.8.0 so far. Every run kept every promise.
After each run, one caller sent twelve commits in JSON, which gave 500 switches ten new rules each. It then sent ten network files of 250 endpoints on 250 leaves, each of which changed one allowed port. No probes ran then.

| median ms | `6bacc579` | `648474fc` | ratio of the medians |
|---|---|---|---|
| The Java client | 226, 132, 137 | 119, 119, 114 | **0.87** |
| JSON over HTTP | 134, 131, 136 | 142, 127, 124 | 0.95, and the ranges overlap |
| A network file | 173, 203, 225 | 152, 162, 195 | 0.80, and the ranges overlap |

**The aim of 0.65 is missed**, and the two rounds are no shorter than in 0.6.0. The Java client's commits alternate between two contents, so some found their rules still installed.
In both series the very first run was much the slowest. We suspect memory that the virtual machine had never touched, and did not test that. Nothing was run at full size.

**What it costs.** The client spends about 4 ms more on a wide commit, on several cores. The controllers took 1.3 to 1.4 cores where they took 1.4 to 1.6, and memory did not differ. A wide record costs every replica one more flush.
JSON and network files get all but change 5.

## Where it meets other features

| assumption | now | test |
|---|---|---|
| After a record, the sums and the store are whole | Not until `Ledger.finishApplying`, which comes before the store's batch ends. Any read of a sum counts first | `LateSumsTest`; the planted bug `late-sums-miss-the-store` |
| Every replica works from the record alone | The owner uses its draft of that very step | The planted bug `owner-applies-another-draft` |
| A field that a controller doesn't know is refused | Packing would drop it, so such a change goes unpacked | `PackedRequestsTest` |
| A request id names one change however it is spelled | Both forms have one fingerprint | The same |
| Only controllers choose labels, and levels limit fields | A packed item with a label or an extension is refused | The same |
| Controllers of 0.6.0 and 0.7.0 read every commit | The client packs only once a ping shows level 11 | `HitlessClientTest` |

The simulation never flushes in the middle of a record, and has no streams' threads. Those two are left to the tests of real controllers.

## Wrong guesses

- We expected the serial sender to be most of the rounds. They shrank by a tenth at most. In a lab, a prepare takes an estimated 1 ms of processor time among the agent, the switch and the observer, and 500 of them share the machine's 32 cores.
  That comes from its 30 or so flow-mods, since each old rule is deleted and added again with a generation's bit.
- We meant to work out the digests on a worker during the append. They take 0.2 ms.

## Not built

| option | why not |
|---|---|
| The owner counts, and replicas add | For the commit that waits, putting the count off gains all of it, with no new format and no trust in the owner. The sums are 6 of the 10 ms that a wide commit and its collection cost each replica, and it would save some of those 6. That matters near 1,000 commits a second, which was not run |
| Prepare while the begin is on its way | [The objection](timeline-of-a-wide-commit.md#not-built) stands. It is the largest gain left, at about 15 ms here |
| Cheaper old versions, and collection on the next begin | They lighten a peak, and don't shorten a lone commit. There was no time to measure a peak |
| A controller that reads rules straight from the wire | It would serve every gRPC client, but is a second reader of every field |
