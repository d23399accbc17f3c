# A wide commit, step by step
<!-- topic: Speed -->

## The problem

[The last look](timeline-of-a-wide-commit.md) had only the phases' totals, and its many small savings gave little. So we put time marks into a scratch copy of every process, and lined them up on the machine's one monotonic clock.
The scripts are in `trial/` at `10315167`.

`lab generate steady --scale 1 --rate 20 --seconds 25 --seed 8802`, with only the tenants that commit and 20,000 probes a second, on 32 AMD EPYC cores. **Their host was busy**: this run waited 219 processor-seconds for it, and was the best of six.
Medians of 19 wide commits, in ms from the call. Four figures are the first switch, the median, the 90th in a hundred, and the last.

| step | ms |
|---|---|
| Encoded; at the controller; parsed; packed | 2; 6; 14; 25 |
| Drafted; begin proposed; committed; applied | 37; 39; 58; 65 |
| Prepares sent | 72, 75, 93, 94 |
| At the agent | 72, 93, 105, 123 |
| Confirmed by the switch | 73, 95, 108, 129 |
| Commit proposed; committed; applied | 130; 144; 149 |
| Flips sent | 156, 158, 160, 160 |
| Confirmed by the switch | 157, 164, 172, 178 |
| Third record proposed; answer | 181; 204 |

What that showed:

- **An agent and its switch take 1 to 3 ms for a prepare.** The built-in switch applies the bundle in 0.07 ms. The round is long because its messages wait: for a processor, and for collectors.
- The ten processes of agents stopped 1.9 times a second in all, for 21 ms each. A wide commit makes the garbage that starts such a pause, and then waits for it.
- With no commit under way the lab keeps 15 of the 32 cores busy. Forwarding takes 4.8, largely to wake up for single frames. The compilers take 2.2.
- Nearly half of a follower's append is [hearing that it is committed](early-commits.md).

## The changes

**Loops are compiled sooner.** The JVM compiles a method after 100 calls at the earliest, or in the middle of a loop after 60,000 turns. A loop over 500 switches, in a method that each wide commit calls once, is therefore interpreted for
the first hundred wide commits of that owner. That is the whole of a release day. `CommitBenchmark 500 40 500 10 2 12` has the seventh to twelfth commit of a fresh JVM. These are the ms of all three controllers from begin to flip. The runs of a column were side by side, on crowded cores.

| options | | | | |
|---|---|---|---|---|
| As they were | 53 | 66 | 70 | 73 |
| Loops after 400 turns | | 56 | 73 | 60 |
| **The same, and methods after 16 calls** | 39 | 56 | 55 | 47 |
| Only the quick compiler | 53 | | | |

**Reading and drafting use several cores** (`Parallel`). A binary commit of 32 kB to 1 MB is cut at its rules, and the pieces are checked and parsed side by side. So are reading the rules, sorting them, the fingerprint, the difference and the examination.
Larger changes stay on one thread, where the limits on a token's share hold. Unlike packed rules from the client, this serves every client.

**A busy built-in switch forwards in batches** (`PassPacer`). Above 2,000 frames a second, its thread begins a pass each millisecond. Probes are then longer on their way, which makes the check no weaker.

**A few watches look every 10 ms**, and a hundred or more every 100 ms as before.

## What they gained

The same workload on seed 8804, which has 13 wide commits and about 480 small ones. One run of each row, in this order, on one machine. All kept every promise. Row 1 is `10315167`, and the others are `6daab931`, which also has
[the store written behind and orders sent by another thread](deciding-thread.md). The host grew quieter as they ran, which favours the later rows.

| | waited for the host, s | `small`: p50; p99 | `wide`: p50 | a follower's append | parse and pack; draft | forwarding, cores | an agents' pause |
|---|---|---|---|---|---|---|---|
| 1. Before | 83 | 33; 91 | 158 | 5.9 | 14; 8.4 | 4.4 | 19 |
| 2. The changes above, and early commits | 6 | 28; 69 | 137 | 4.0 | 13; 6.5 | 3.3 | 18 |
| 3. Row 2, and agents and switches collect on four threads and promote early | 31 | 27; 64 | 127 | 4.1 | 11; 7.6 | 3.2 | 5 |
| 4. Row 2, with only the early promotion, and controllers optimise sooner | 13 | 25; 68 | 115 | 3.6 | 11; 4.9 | 3.2 | 11 |
| 5. Controllers optimise sooner and have large pages. Agents have ZGC, and switches four threads | 2 | 24; 56 | 119 | 3.4 | 10; 4.5 | 3.0 | under 1 |
| 6. Controllers have G1 and large pages. Agents and switches have four threads | 1 | 23; 57 | 103 | 3.4 | 13; 5.2 | 2.9 | 9 |

We took row 3's collector for a lab's processes of over 50 switches, and row 4's thresholds for controllers. **The two were not timed together.** The collector changes nothing for an agent that has a process to itself: it takes out a pause that only the lab's packing makes.
The thresholds cost about one more core of compiling, among the three controllers, during these 25 s. In a small lab on four starved cores, all the lower thresholds together cost the controllers 12% more processor time in 36 s of commits, and nothing before those.

**The musts are missed:** a p99 of 100 ms for `wide`, and of 20 for `small`. In rows 4 to 6 the slowest commit took 200 to 270 ms in the first five seconds, and 90 to 98 in the last five. So each controller's first few wide commits take twice as long as its later ones.
[The core's warm-up](quick-starts.md) came after these runs. It now also sends its changes through the API's reader, which was not timed.

## Some of the warm-up is fresh memory

We took the slow first commits for cold code. But ZGC also goes through its whole soft limit of 2 GiB before it uses any memory again, and each page of 4 KiB faults when it is first touched.
One thread parsed, read and packed 10,000 rules every 150 ms. These are its ms for the 16th to 30th time, in two runs of each.

| heap | |
|---|---|
| ZGC as it shipped | 23, 27 |
| With 2 GiB from the start | 15, 19 |
| The same, touched beforehand | 11, 11 |
| G1 | 11, 10 |
| ZGC, collecting young objects on a timer, here of 0.5 s | 13, 13 |

Touching the heap beforehand would slow every start, and hold all of it. So we had controllers collect young objects every 3 s (`da194115`). In 36 s of a lab with 60 switches and 20 commits a second, that took the three controllers' page faults from 139,000 to 32,000,
and each one's memory from 963 MiB to 651. Their collectors went from 1.5% of their processor time to 4%. That lab was starved, and its latencies did not differ.
**On the full fabric it was slower** (below), so it is gone again. That lab's loading and warm-up may have touched the heap already. The minute after a restart, where it should help most, was not timed.

## All together

`steady --scale 1 --rate 20 --seconds 35 --seed 8805`, otherwise as above. One run of each row, in this order, on one machine. All kept every promise. `9eb5a9ab` also has that day's other work on the deciding thread and the messages.
No process restarted, and only the tenants that commit were loaded, so this is not the p99 of `release`.

| p50; p99 in ms | waited for the host, s | all 700 | `small` | `wide` | an append: leader; follower |
|---|---|---|---|---|---|
| Before, `10315167` | 23 | 36; 171 | 35; 120 | 153; 296 | 3.8; 6.2 |
| `9eb5a9ab`, with the collector's timer | 4 | 25; 119 | 24; 66 | 105; 250 | 2.8; 3.5 |
| **The same without it** | 11 | 22; 121 | 21; 56 | 100; 238 | 2.7; 3.2 |

In the last run a commit to many switches had its begin proposed at 22 ms, its prepares made at 37, and all of them confirmed at 64. Its flips were made at 72 and confirmed at 81, and it was answered at 87.

`scripts/measure-api` then ran on a new lab of `9eb5a9ab`, with no warm-up, and up to 20 calls of each kind in JSON. A watch is timed from the sending of its commit, and had taken 93 to 156 ms. Medians, in ms:

| class | commit | dry run | lookup | first page of the policy | watch |
|---|---|---|---|---|---|
| `small` | 31 | 15 | 9 | 17 | 27 |
| `pinpoint` | 27 | 13 | 10 | 66 | 23 |
| `wide` | 123 | 110 | 8 | 65 | 111 |

## What failed

**Several cores gained little.** We expected reading to take a third of the time, and it took four fifths. We have two guesses, and tested neither. Half-compiled code counts its steps in memory that all threads share. And this virtual machine's kernel seems to pack threads onto few processors,
so that a short burst would not reach the idle ones. That would also explain the long rounds.

G1 had the best row, on the quietest host. But it stopped a controller for 16 ms with few tenants loaded, and for 88 ms on a busy host. It needs a run at full size, in a surge, before it can be taken. ZGC for agents ended their pauses and made no round shorter.

In the first series, five more runs each changed one thing: the quick compiler only, G1 with large pages, 50 s of warm-up, 500 probes a second, and lower thresholds for both compilers. They waited 460 to 900 s for the host, and their median wide commits took 280 to 530 ms. They say nothing of those options.

## Not built

| option | why not |
|---|---|
| Send a prepare's content beside the begin, and release it afterwards | An agent turns the content into flow entries in under 1 ms. The round's cost is its 500 messages, and this would send 1,000 |
| One round trip to the switch | Open vSwitch needs the barrier before the commit, so it would only flatter the lab |
| Packed rules from the client | Given up for the parallel reading. Since that gained so little, it is worth building: encoding, sending and parsing take 9 ms |
