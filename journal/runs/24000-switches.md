# A release day at 24,000 switches: every promise kept, and a p99 of 1.4 s against a must of 0.5

Four cores carry 1,200 real switches and agents, and 32 would be nearly full at rest with 24,000. So this was the question for separate machines:
**With hubs and with cores of their own, what is the p99 of a release day at 24,000 switches, 100 million rules and 200 commits a second, and where does its time go?**

```sh
./hitless lab generate release --scale 10 --tenant-share 0.25 --rate 200 --seconds 400 --seed 10702 --out w
./hitless lab prepare --dir lab --workload w --controller-hosts a,b,c --switch-hosts s1,…,s40 --hub-hosts h1,…,h10 --switches-per-process 120
./hitless lab start --dir lab HOST                       # on each host
./hitless lab run --attach lab/lab.json --workload w --report report.json --every-commit commits.jsonl --probe-rate 20000 --countdown-s 20 --declared-faults lab/logs/scheduled.jsonl
scripts/lab-host lab follow --workload w --start-ms TIME # on each host
scripts/lab-host lab kill-hub 5                          # on one, 255 s after the start
```

This is **one run** of `ba3cc662`, on 54 virtual machines. The driver, each controller and each of 40 hosts of switches had eight cores. Ten hosts of four cores had two hubs each.
Their traffic went through tunnels on the same cores, with a round trip of at least 2 ms. Their speeds differed by up to 1.9 times in a short test, after which the controllers got three of the fastest, and the three slowest were left out.

The hub's death is not part of `release`, and is counted all the same. The agents were replaced 120 at a time on each host, which was up to a sixth of the fabric at once, and not 2%.

## Against the targets

| | must | measured | |
|---|---|---|---|
| Promises | All kept | All 80,000 commits went through, none of 8.5 million probes was lost, and no rule was rewritten | Met |
| p99; slowest | 500 ms; 3 s | **1,363 ms; 10.9 s.** At 16,800 switches without hubs they were 8.5 s and 52 s | **Missed** |
| Rules | 100 million | 100 million, of 450,000 tenants. A controller had 3.7 GiB of memory and 2 GB of disk | Met |
| A controller's open files | 2,000 | About 315, and 642 while it rehearsed. A hub had up to 3,025 | Met |
| Its idle CPU, over that at 2,400 switches | 2 | 0.17 to 0.23 cores, against [0.16](../decisions/hubs.md#what-a-controller-pays) | Met, between different machines |
| Its return, likewise | 2 | 26 to 30 s from its stop until it had its share, against [22 to 24 s](where-the-time-went-on-0.8.0.md) | Met, between different machines |
| The slowest commit in the 10 s after a hub's death | 2 s | 1.2 s. The hub carried 1,440 switches' channels to each controller | Met |

## Where the time went

Times are in ms unless they say otherwise. A series is "p50 / p90 / p99 / slowest".

| | |
|---|---|
| **1. The time, beside the limit** | |
| All commits | 85 / 267 / **1,363** / 10,891 |
| The limit of that p99. It is the lab's floor just after the run: two empty appends, and two empty rounds to as many switches | **131 to 218**, the median and the slowest of 22 floors of `wide`, which is 3% of the commits. So the p99 is 6 to 10 times its limit |
| `small`, beside its floor; `wide`, beside its floor, at the median | 81 and 45; 203 and 131 |
| Loading, beside the CPU time of a deciding thread | 322 s; about 255 s |
| The controllers' upgrade, beside three stops and starts with no rehearsal | 83 s; 41 s |
| The agents' upgrade, beside the last host's start at 55 s and five typical takeovers | 111 s; 95 s |
| **2. Half, 90% and the last** | |
| Tenants loaded, in s | 177 / 293 / 322 |
| Controllers back at their share, in s: the first, second and third | 26 / 53 / 83 |
| Hosts that had replaced their agents, in s | 74 / 105 / 111 |
| Commits in the 66 s that were clear of every fault | 59 / 127 / 295 / 810 |
| During the controllers' upgrade | 107 / 328 / 783 / 2,061 |
| During the agents' upgrade | 94 / 384 / **4,127** / 10,891 |
| From the leader's kill until it was back | 115 / 378 / 1,188 / 1,845 |
| From its pause until it was back | 68 / 160 / 540 / 866 |
| A commit's phases: between the client and the controller | 6 / 15 / 72 / 354 |
| Receiving | 2 / 15 / 128 / 520 |
| Queued | 0 / 0 / 20 / 5,146 |
| Beginning | 10 / 33 / 152 / 663 |
| Preparing | 17 / 72 / 400 / 5,035 |
| Committing | 9 / 29 / 126 / 726 |
| Flipping | 27 / 85 / 416 / 5,100 |
| **3. What the machines did while commits were sent** | Cores that computed; were in the kernel, chiefly sending and receiving; were idle; were taken by the host |
| A controller's, of eight | 1.8; 1.0; 4.3; 0.7. Its disk was busy 16% of the time, and it sent 3 MB a second |
| One of two hubs, of four | 0.4; 0.7; 2.6; 0.4. A hub itself used 0.28 |
| One of 600 switches and agents, of eight | 1.3; 1.3; 4.2; **1.2** |
| A deciding thread ran; was ready and had no core; waited for a message | 57%; 4%; 39%. With no fault it ran 41% of the time, of which applying records was 47% and advancing its own commits 28% |
| **4. Why the last were last** | |
| 683 of the slowest 800 commits | **A slower machine, which nothing noticed.** See below |
| 32 more | **A fault:** the leader's kill |
| 41 more, between 310 and 340 s | **Slower machines.** They waited for switches of two halls, in which four hosts lost 3 to 5 of their eight cores |

**A controller whose rounds to the switches are slow keeps its shards.** From 194 to 206 s the median commit of `c1` took 1 to 4.8 s, while those of the other two took 57 to 164 ms. Its host took away about four of its eight cores then.
In its slowest commits a round to the switches took 0.8 s at the median, in every hall, and an append 0.2 s. Its deciding thread ran 44 to 81% of the time. We suspect its tunnel to the hubs, which we did not measure.
`SymptomDetector` compares the controllers' deciding threads, replicas, disks and numbers of switches, but not how long their rounds take, so no shard moved.

Without those 20 s the p99 is 757 ms and the slowest commit 2.7 s. **So the must would be missed even then.**

## The run before it

That had 20 million rules, and half as many hosts of switches, with the hubs on them. It was of a build shortly before `2517189b`, with seed 10701, and lasted 300 s. No probe of 6.6 million was lost. The p50 was 183 ms, the p99 2.8 s and the slowest commit 40 s.
**One commit was wrongly refused,** after waiting 10 s for a switch. One of that hall's two hosts had lost half of its cores, and one of its agents' takeovers took 140 s. The checker gave no verdict on stale writes, since that host's logs could not be fetched.

The records trace that refusal as far as its agent. The commit came 33 ms after the old agent of `spine-90` had given way. The new one served it a second later, as the first of its process's 120 switches, and did not confirm the write in the 9 s that were left.
That process took 71 s from its first spine to its last, where the next two on the host took 11 and 12, and the host was losing 4.2 to 5.0 of its eight cores. Other switches of the same group took up to 7 s for a write meanwhile.
So we take it for a starved process, whose one thread 120 agents share only in the lab. No log says whether the write waited in that agent, or for its channel, or was delayed by the leader's death 2.6 s into the wait.

| found | cause | now |
|---|---|---|
| While the fabric started, the deciding threads were full and shards moved three times | 40% was the search for dark switches, which walked up to 800,000 unproven ends of links again and again. 35% was the agents' reports on their links | The search begins at the silent switches if those are fewer, and is paced by its size. The reports are only a little cheaper |
| Meanwhile each controller saw about 19,000 channels end | Not traced. A busy hub's signs of life [drifted](../decisions/hubs.md#the-death-of-a-hub), and hubs shared cores with agents | 285, and no shard moved. The changes were not measured one by one |
| The server of the agents' logs took a hub's port, and broke off a file that grew | Hubs had never run on several hosts | Both are mended |

The second run differed in its hosts, its rules and [the pace of surveys](../decisions/surveys-after-a-handover.md), so the two don't show what any one change gained.
In a rehearsal on four full cores, `switch list` called all of 2,400 switches unreachable. We took that for its limit of 2 s, which now runs from the last answer, and did not repeat it.

## Summaries would not have helped

[They were not built](../decisions/hubs.md#summaries-were-not-built), and the profiles of the first run agree with that.

- Of a return of 26 s, the rehearsal takes 14. The stop, the JVM, the store and the log take 9 to 11, and joining 2 to 3. The shards came within a second of the rehearsal's end, so nothing waited for the hellos. All the agents' reports were 6% of the returning controller's deciding thread.
- After an epoch, at the earlier pace, building surveys was 7 to 9% of a remaining controller's deciding thread. An epoch in one message to each hub would save that, but the new owner needs the digests anyway.

## What limits it next, on the way to 100,000 switches

The last column is extrapolated in proportion.

| | at 24,000 | at 100,000 |
|---|---|---|
| **The slowest of many machines.** A wide commit waits twice for the slowest of 500 switches, and a tenant's commits wait for each other. A slow owner keeps its shards | Preparing and flipping have a p99 of 400 ms each, against medians of 17 and 27 | The same for one commit, but some machine is always slow. Comparing the controllers' rounds comes first |
| **One applying thread.** Every replica applies every record | 0.2 of a core at 200 commits a second. The whole thread was 57% busy over the day | 0.8 of a core at 830 a second, however many controllers there are, and the same thread must also own shards. **This is the wall,** and it takes several ledgers |
| Loading, on that thread | 5 minutes for 100 million rules, so 21 for full tables | 90 minutes for full tables |
| The start of a whole fabric, until tenants can be loaded | About 50 s | 3.5 minutes |
| The [round of surveys after a handover](../decisions/surveys-after-a-handover.md), at one in 3 ms. Until then, a slice that is wrong with no sign of it stays wrong | 72 s, by the code. Epochs come 11 to 15 s apart in an upgrade | 5 minutes |
| The routine surveys, at one in 10 ms | 4 minutes for a round, by the code | 17 minutes |
| A return, apart from the rehearsal | 12 to 16 s, against 8 to 10 at 2,400 | About 30 s |
| `cluster status` walks over all agents about eight times | Asking it again and again cost a controller half a core | Two cores |
| Fixed bounds | | The underlay has labels for 32,766 switches, and the fabric's description would pass its 48 MiB |

Hubs are not among these. Each serves one hall at any size, and a controller would have 84 streams.

## Not run

- Either run twice, 400 million rules, or any of this with Open vSwitch or on real hardware.
- `cloud` at this size, since its faults of switches can't be injected on several hosts.
- Entering a hall beside real agents and commits. [Without agents](../decisions/fabric-patches.md) it held commits up for 0.8 to 1.2 s.

[The day was run again on 0.9.0.](24000-switches-on-0.9.0.md)
