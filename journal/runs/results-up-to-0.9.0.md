# The results of the releases up to 0.9.0

The manual showed these figures for 0.9.0, which is what "this release" means below. [The manual](../../docs/results.md) has the present ones.

## The release day

This release and the first version [ran alternately](release-on-0.9.0.md) at a quarter of the size, three times each, on 32 AMD EPYC cores that ran nothing else. Every run kept every promise.
The machine's host was busy during the first run of each.

```sh
./hitless lab generate release --scale 0.25 --seconds 200 --seed 92201 --out w   # and 92202, 92203; by the first version
./hitless lab run --workload w --report report.json
```

| | the first version (`e92d93a`) | 0.9.0 (`80fa7641b`) |
|---|---|---|
| **Submit to in force, p99** | **323, 163 and 153 ms** | **139, 120 and 105 ms** |
| Submit to in force, p50 | 38, 26 and 27 ms | 25, 23 and 22 ms |
| A wide commit, p50 | 180, 121 and 122 ms | 102, 94 and 84 ms |
| Slowest commit | 943, 687 and 589 ms | 574, 438 and 474 ms |
| Upgrading all controllers | 44 to 53 s | 62 to 64 s |
| Upgrading all agents | 205 to 242 s | 62 to 66 s |
| Loading 10 million rules | 69, 35 and 36 s | 54, 40 and 44 s |

The p99 is 0.74 of the first version's, and the aim is half. The two have not been compared at full size.
At 500 commits a second and 2,400 switches, [the p99 through the controllers' upgrade](the-upgrade-at-500-a-second.md) was 1.1 and 1.7 s in two single runs of early builds of this release. The aim is 400 ms.

### At full size

The workload is [`release`](../../docs/workloads.md) at full size, shortened to 200 s, with over 20,000 probes a second. The machine had
32 AMD EPYC cores and ran nothing else. The built-in switches shared ten processes, as did their agents, and all processes
started from trained start-up caches. Upgrades were to the same build.
The machine's host was busy during the run of 0.2.0 and quiet during those of 0.3.0, so [these runs](release-day-of-0.3.0.md)
overstate the gain. A quiet run of 0.2.0, on another seed, had a p99 of 325 ms and loaded in 186 s.

```sh
./hitless lab generate release --scale 1 --seed 7811 --seconds 200 --out w
./hitless lab run --workload w --report report.json
```

| | goal | 0.2.0 (`5b814263`) | 0.3.0 (`5b7f6206` and `7ceaa51e`) |
|---|---|---|---|
| Promises broken | 0 | 0 | 0 in the first. The second's verdict was not kept |
| Commits refused | 0 | 0 | 0 |
| Submit to in force, p50 | | 44 ms | 37 and 34 ms |
| **Submit to in force, p99** | 50 ms | **349 ms** | **280 and 235 ms** |
| Slowest commit | | 1,166 ms | 969 and 702 ms |
| Upgrading all controllers | 30 s | 102 s | 34 and 31 s |
| Upgrading all agents | 120 s | 285 s | 296 and 268 s |
| Loading 40 million rules | 80 s | 240 s | 181 and 160 s |
| A controller's memory | 2 GiB | 5.5 GiB | 3.0 GiB in both |

This table is not of the present code. [One run of 0.6.0](second-tests-for-0.6.0.md#at-703c35a0), on another host and with no baseline beside it, kept every promise and had a p99 of 78 ms.
Another, on a host that took 3.3 of its 32 cores away, had 519 ms. At a quarter of the size, three alternating runs gave 0.6.0 a p99 of 265, 168 and 205 ms, and the first version 196, 151 and 166.
At full size, [three alternating runs](release-on-0.7.0.md) gave 0.7.0 a p99 of 642, 641 and 431 ms, and the first version 215, 326 and 193.
[One full-size run of 0.8.0](where-the-time-went-on-0.8.0.md), of the whole 300 s and with no baseline beside it, kept every promise. Its p50 was 37 ms, its p99 287 ms, and its slowest commit 851 ms. Loading took 226 s.
[One such run of this release](where-the-time-goes.md), on another host, kept every promise too. Its p50 was 29 ms, **its p99 218 ms**, and its slowest commit 1,264 ms. Loading took 183 s, and a controller's memory was 3.9 GiB.

`scripts/benchmark OLD NEW WORKLOAD` builds two commits, and runs them in turn on the same workloads with fresh seeds. Give it a
machine to itself. The journal has [the runs of earlier builds](benchmarks.md), and
[those on many machines](many-machines.md).

## At 24,000 switches

Each column is one run of `release` at 200 commits a second, with 100 million rules and 20 [hubs](../../docs/hubs.md), of which one was also killed. It ran on 54 virtual machines, and each controller had eight cores.
The journal has the commands, and where the time went.

| | goal | [0.8.0](24000-switches.md) (`ba3cc662`) | [0.9.0](24000-switches-on-0.9.0.md) (`0bca43ebd`) |
|---|---|---|---|
| Promises broken, and commits refused | 0 | 0 | 0 |
| Submit to in force, p50 | | 85 ms | 152 ms |
| The machines' floor for a small commit, p50 | | 45 ms | 95 ms |
| **Submit to in force, p99** | 250 ms | **1,363 ms** | **2,360 ms** |
| Slowest commit | 1 s | 10.9 s | 7.8 s |
| Slowest commit after the hub's death | 0.5 s | 1.2 s | 2.0 s |
| Slowest commit while a hall is entered | 0.5 s | | 0.8 s |
| Loading | | 322 s | 383 s |
| A controller's restart, until it has its share again | | 26 to 30 s | 27 to 30 s |
| A controller's open files; its memory; its CPU at rest | | 642; 3.7 GiB; 0.2 cores | 651; 4.4 GiB; 0.2 cores |

The columns don't compare the releases, since the machines differed. One controller's machine lost half of its cores to other guests for 20 s of the first run, and for over half of the second.

At 2,400 switches, with a fifth of the tenants, [one run each way](../decisions/hubs.md#a-release-day-at-2400-switches-with-hubs-and-without) on one machine of 32 cores had a p99 of 148 ms with hubs and 159 ms without. A small commit's median was 19 ms in both.

## The cloud day

[`cloud`](../../docs/workloads.md#cloud) has 200 commits a second, in a fabric where some switches are always out of order. These are [three runs of 0.6.0](cloud-baseline.md), [one of 0.8.0](where-the-time-went-on-0.8.0.md) and [three of this release](where-the-time-goes.md) at full size,
on 32 AMD EPYC cores that ran nothing else. They did not alternate. The journal has the commands and every figure.

| | goal | 0.6.0 | 0.8.0 | 0.9.0 |
|---|---|---|---|---|
| Probes dropped | 0 | 0 to 3,793 | 11,107 | 0 in all |
| Commits wrongly refused | 0 | 786 to 979 | 46 | 1, 0 and 0 |
| Commits refused beside a switch that has been dark for 15 s | 0 | 23 to 30% | 1 of 2,153 | 0 |
| Commits refused beside a switch that fails just then, or is rebooted | 0 | 7 to 9% | 0 of 4,377 | 0 |
| **Commits that need no faulty switch: p99** | 100 ms | **4.9 to 9.0 s** | **84 s** | **4.6, 5.3 and 6.2 s** |
| The same, p50 | | 136 to 207 ms | 346 ms | 338, 172 and 293 ms |
| The same, p99 while the controllers are upgraded | | 2.3 to 3.4 s | 1.5 s | 1.0, 1.0 and 1.4 s |
| A controller's memory | 1.5 GiB | 3.3 GiB | 3.3 GiB | 4.8, 4.0 and 3.8 GiB |

The first run of this release failed for its one wrong refusal, whose cause was then mended. The other two kept every promise, the last on the final build and with a fresh seed. **The p99 is far from its goal:** the machine is full, and the callers' backlog takes seconds to work off.
The checker gave no verdict on the runs of 0.6.0, because the lab lost touch with its switches for some seconds at the end.

Beside one token's [flood of two or three times the capacity](../decisions/new-calls-wait-apart.md#what-they-gain), another token's p99 was 360 and 487 ms, and about 5,000 commits a second still came into force. Those were two short runs on 120 switches.

## Against OVN

Both systems ran on Open vSwitch's dummy datapath on one 32-core machine, with 48 switches, 3,600 tenants and five changes a second.
There were three rounds, of `b7352d6` and `78a0140`, which are older and faster than 0.2.0.

```sh
sudo apt-get install ovn-central ovn-host
for system in ovn hitless; do python3 -m comparison $system --switches 48 --seed 22747 --seconds 40; done
```

| | hitless | OVN 23.03 |
|---|---|---|
| A change, p99 | 21 to 59 ms | 2,635 to 3,435 ms |
| Slowest change when the leader is killed | 38 to 262 ms | 5,877 to 8,922 ms |
| Flows written again when an agent restarts | 0 | all, about 48,000 |
| Packets leaked in a flip while the sender's agent is paused | 0 | about half |

OVN does far more for each tenant, including ARP, routers, NAT and tunnels. Its later releases compute incrementally, and were
not measured. One stuck agent doesn't hold a change back in OVN, and here a commit waits for it if other switches' packets meet the change there.
[The journal](against-ovn.md) has the set-up and every figure.
