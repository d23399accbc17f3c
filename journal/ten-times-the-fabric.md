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
