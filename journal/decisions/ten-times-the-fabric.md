# Ten times the fabric
<!-- topic: Speed -->

The aim is 24,000 switches, 1.8 million tenants and 400 million rules. We measured the rules without switches, and the switches with few rules.

One Clos of that size would have 1.3 million links, so the generator makes ten halls of full size, with about 400,000. A tenant stays within one hall.

## The ledger alone

`scripts/microbenchmark GrowthBenchmark DIR 10`, once, on a busy machine. Times are CPU of the applying thread, but for the checkpoint. Its rules compress better than the workloads', whose store takes 0.6 GB a hall.

| million rules | 40 | 120 | 200 | 280 | 400 |
|---|---|---|---|---|---|
| Loading the last 40 million, s | 43 | 45 | 42 | 47 | 47 |
| A small commit, with its tenant read from the store, µs | 361 | 170 | 273 | 373 | 252 |
| Heap, MiB | 298 | 460 | 614 | 764 | 1,000 |
| Store, MiB | 231 | 684 | 1,138 | 1,472 | 1,961 |
| A checkpoint, ms | 172 | 85 | 78 | 105 | 23 |
| Opening it, ms | 492 | 599 | 1,294 | 1,433 | 1,316 |
| Changing one switch of the fabric, ms | 46 | 118 | 318 | 257 | 337 |

We had expected to need replicas that apply only headers, or several lanes. At 200 commits a second neither is needed: a commit costs what it did. Only loading would gain.
The fabric edit is mostly cold code: the third in a row took 43 ms. Entering the whole fabric stops the thread for 2 s, once.

## 16,800 switches on one machine

A process here may open 20,000 files, so seven halls was the most. One run of `8ae99e6b` on 32 cores, with 1% of the tenants and 50 commits a second. Every promise was kept.

| | |
|---|---|
| Idle cores: agents; switches; each controller | 9.4; 8.9; 1.5 |
| A controller's live heap; its memory | 0.84; 4.5 GiB |
| The slowest commit when the leader paused | 1.8 s |
| The same when it was killed, and came back | 35 s, with 33,000 relayed streams |

## What was mended

| limit | now |
|---|---|
| A fabric could take 16 MiB | 48 MiB |
| A controller took 20,000 agents' connections, and its unit 65,536 files | 250,000 and 524,288 |
| Agents asked for a relay to a returning controller after 3 s, however long the queue for its handshakes. Each relay cost it a second hello and survey | `RelayOffers` offers none while that controller is still gaining agents |

## The question for separate machines

Idle switches and agents took 18 of the 32 cores, so that run's latencies say nothing of the controllers, and it never had 24,000 agents.
**With cores of their own, do three controllers carry 24,000 agents through a release day at 200 commits a second, and what breaks first?** And do six do 1.5 times what three do, when the three more bring their own cores?

## On eleven machines

Each had eight cores: three controllers, one hall on each of seven, and the driver. Their traffic went through tunnels on the same cores, and some lost a quarter of their time to other guests.
They too allow a process 20,000 files, **so 24,000 agents have still not been run.** The workload was `release --scale 7 --tenant-share 0.07 --rate 200 --seconds 400 --seed 9402`, with 20 million rules.

**The first run, of `865d5527`, failed.** The controllers' upgrade opened next to no relays. Then the agents' upgrade stopped two controllers.

| found | cause | now |
|---|---|---|
| Two controllers stopped with "Too many open files" | The agents' port had a fixed limit, whatever the process could open | The ports for agents and operators turn connections away before the ledger's files run out |
| Most of the agents were being upgraded at once | `scripts/lab-host` began each turn on the clock | Each host waits for its last one |
| The collector ran without a break, on 1.3 cores | 1.4 GiB or more were in use, against a soft limit of 2 | `HeapTarget` raises that to twice what is live |
| Entering the fabric kept the deciding threads full for a minute, and moved shards | 44% was `LinkStates.alarms` walking every unproven link ten times a second, and 18% `CablingReports.judge` | The first walks only dead links. The second is unchanged |
| The driver could not start in a folder that had been copied to another path | `lab.json` names the CA by its first path | It looks beside that file too |

**The second run, of `9b5011b9`, kept every promise and missed the goal of 250 ms by far.** All 80,000 commits went through, no probe of 2.1 million was lost, and no rule was rewritten. A controller took at most 4.0 GiB.

| commits, in ms | p50 | p99 | slowest |
|---|---|---|---|
| All | 134 | **8,464** | 52,455 |
| In the first minute of the controllers' upgrade | 337 | 8,905 | 52,455 |
| In the first minute of the agents' upgrade | 121 | 3,590 | 28,454 |
| Just after the leader was killed, while agents were still being upgraded | 1,986 | 26,697 | 27,690 |
| While it was paused | 216 | 1,514 | 2,435 |

The upgrades took about two and three minutes, and `follow` declares one for each, so the report's `noFault` row means nothing. Two empty appends and two empty rounds already had a p99 of 217 ms, so these machines can't show the goal.
The slowest commit was turned away ten times for waiting too long for its turn, while the deciding threads were a third idle. We suspect the limit on waves in flight, which slow rounds fill, and did not trace it.

The overlapping upgrade was then repeated. The controllers stayed under 18,900 files, warned, and ran on. But only 2 of 70 processes took over in 100 s, probably because each new agent held connections to some controllers and waited for the rest.

## Six controllers against three

`ramp --scale 0.25 --tenant-share 0.3 --rate 6000` on the same machines and `865d5527`, once each. Both kept every promise.

| controllers | done a second, of 6,000 offered | p99 at 1,500; 2,000; 3,000 a second, ms | loading 3 million rules |
|---|---|---|---|
| 3 | 2,964 | 181; 322; 365 | 16.4 s |
| 6 | 4,465 | 189; 523; 257 | 12.4 s |

That is 1.51 times, but from steps that were given up after 3 and 6 s, so it shows only that the goal is within reach. The deciding threads were 70 to 90% busy.
Every replica applies every record. The two figures fit 110 µs for that and 680 µs for the owner's part, which would put the ceiling of one log at 9,000 a second.

## What still grows with the fabric, and what would limit 100,000 switches

The last column is extrapolated.

| for each controller | at 16,800 | at 100,000 |
|---|---|---|
| Signs of life | 1.0 core | 6 cores |
| A return, until it takes shards: a handshake, a hello and a survey for each agent | 25 s on eight cores | 150 s |
| Telling every switch of a new epoch, in the background, at 2,000 a second | 8 s | 50 s |
| Memory: 35 kB for each agent, and 78 MiB for each hall's rules | 1.3 GiB live, estimated for full tables | 7 GiB live, so the heap of 6 GiB must be raised |
| A fabric edit rebuilds the whole description, beside the deciding thread. Its limit is 48 MiB | Seconds | About 70 MiB, so it is refused |
| `switch list`, and 2.5 s without a ledger, ask every agent at once. The first waits 2 s | Not timed | Healthy switches would probably be listed as unreachable |
| Loading, on one applying thread | 5 minutes at least | 30 minutes |

The first three have one cause: every agent has a stream to every controller. One relay for each hall would end them, and separate clusters for groups of halls would end all.
A slower sign of life was not built, because it is also how soon a cut path is bypassed and a dead agent is noticed. The agents' questions on their links cost each switch a thousandth of a core, which doesn't grow.
