# On many machines

What happened when the system ran on separate machines, with TLS, tokens and fsync on. Each figure is from **one run**.

The machines were virtual, with AMD EPYC cores and 4 GiB for each core. Their traffic went through tunnels that use those
cores, and their processors differed by up to a factor of 2. We aimed for a round trip of 1 ms, and had it only in the first
power-loss run. Its median under load was 1.2 to 2.0 ms in the shared lab and 2 to 2.6 ms in the full one; under "Speed" no
delay was added. Clocks agreed to 1.1 ms or better in 99% of checks.

| lab | controllers | switches and agents | driver |
|---|---|---|---|
| small | 3 hosts of 4 cores | 4 hosts of 4 cores; a process each | 4 cores |
| full | 3 hosts of 8 cores | 30 hosts of 8 cores; a process each, 4,800 in all | 8 cores |
| shared | 3 hosts of 8 cores, with `-Xmx16g` | 10 hosts of 8 cores; 120 to a process, or 48 for `release` | 8 cores |

## Power loss

The small lab: 48 switches, 800,000 rules, 50 commits and 4,800 probes a second for 240 s. A host's processes died without
closing a connection, and its disk dropped all that wasn't synced, as a file written just before showed each time. That
hit each controller, each host of switches and agents, all controllers at once, and then all seven hosts at once. Before
anything restarted, each agent's file was compared with the highest epoch in its log, which was on a disk that lost nothing.

| | `0c82352` | the same, with the fix of `1cc8b25` |
|---|---|---|
| Acknowledged commits lost | 0 of 11,725 | 0 of 10,542 |
| Accepted epochs lost | 0 of 96 | 0 of 96; the newest was 2 s old |
| Slowest commit across the loss of one controller | 617 ms | 559 ms |
| Probes dropped with no excuse | **4,208** | 0 |
| Refilling 90% of a switch after the loss of all, at worst | **15.1 s** | 2.2 s |
| Restarting a host's 24 processes | 12 to 22 s | 17 to 29 s |
| Commits refused | 275 | 1,458 |

The drops were a real fault: [empty tables were refilled too slowly](../decisions/refilling-tables.md). **The lab calls
both runs failed**, because their workload expects every commit to succeed, while switches were off for longer than a
commit's 10 s. The refusals that it printed all say `SWITCH_UNREACHABLE`. In both runs it also missed the table changes
of spines and cores after their first power loss, which has been fixed since. Their final tables were checked.

### All hosts at once, at full size

The shared lab, at 20 commits a second. No epoch of the 2,400 was lost in either run, though all were over two minutes old.

| | `5511ab8` | `812bb5b` |
|---|---|---|
| Tables full again | **not after 300 s**, when 30 of 40 million rules had been written | 104 s after the loss |
| Controllers | two were stuck for minutes, searching all tenants for each switch | serving after 18 s |
| Outcome | stopped, and not checked | **failed**: 929,290 probes dropped, and 10 out of order. None of 5,999 commits lost |

**The goal that a rebooted switch forwards within 5 s is missed when all of them reboot.** The drops that the lab
printed fall in the refill. The 10 all follow from three probes that a still empty edge turned away, which the checker
took for a later version without their attachment.

## Speed

Submit to in force, in ms, under 21,000 probes a second. Every run in these tables kept every promise and refused nothing.

### Against the baseline, and at four times the size

`c171da5` and [the baseline](benchmarks.md) ran the same workloads on the same machines of the shared lab, each under its own lab, the baseline first.

| `steady` | commit | commits | p50 | **p99** | max | p99 of `small` | its floor | p99 of `wide` | loading | round trip |
|---|---|---|---|---|---|---|---|---|---|---|
| full size | baseline | 1,000 | 22 | **83** | 136 | 35 | 31 | 136 | 131 s | 1.2 |
| full size | `c171da5` | 1,000 | 24 | **80** | 104 | 46 | 35 | 104 | 123 s | 2.0 |
| 4 times the fabric and the rate | baseline | 2,400 | 39 | **119** | 243 | 75 | 49 | 243 | 348 s | 1.7 |
| 4 times the fabric and the rate | `c171da5` | 2,400 | 29 | **106** | 167 | 69 | 78 | 167 | 331 s | 1.6 |

**Four times the size costs 1.32 times the p99**, against a goal of 2: 9,600 switches, 720,000 tenants, 160 million rules. The baseline meets
that goal too, with 1.43, and single runs can't tell the two apart. At full size `c171da5` is no faster, and its `small` is slower, though so was its network.
Both miss the goals of 25 ms for `small`, as the floor does, and of 100 ms for `wide`.

`wide` and `pinpoint` have under 200 commits in a run, so their p99 is their slowest or next to it. The floor is the p99 of two
empty ledger writes and two empty rounds to the switches. It has at most 100 samples, and varies widely.

| `release` at full size | p50 | **p99** | p99 of `small` | `path` | `pinpoint` | `wide` | slowest across each controller's upgrade | the agents' | kill | pause |
|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 30 | **281** | 171 | 240 | 683 | 929 | 114, 250, 182 | 1,319 | 805 | 538 |
| `c171da5` | 29 | **164** | 110 | 113 | 76 | 268 | 223, 257, 268 | 243 | 504 | 646 |

**`c171da5` meets `release`'s goal of 250 ms, and the baseline misses it.** Most of the difference is in the agents' upgrade, in which a host starts five
processes within 10 s. Each took over after 3 to 10 s, against 4 to 20 s. The controllers' upgrades and the pause were no better, and an
upgrade took 20 to 24 s, against 13 to 15. No rule was rewritten. The round trip was 1.6 ms in both.

### With a process for each switch and agent

`release` met its goal on `1288a5e`, with 186 and 165, and missed it on the two commits before.

| `release`, in the full lab | `a9411de` | `caed377` | `1288a5e` | `1288a5e` |
|---|---|---|---|---|
| Seed | 23 | 7301 | 7301 | 7303 |
| p50 of 6,000 commits | 34 | 30 | 37 | 32 |
| **p99** | **307** | **272** | **186** | **165** |
| Maximum | 1,026 | 718 | 611 | 551 |
| p99 of `small`; its floor | 255; 43 | 221; 76 | 136; 53 | 132; 48 |
| `path` | 355; 49 | 304; 41 | 169; 91 | 149; 41 |
| `pinpoint` | 360; 43 | 181; 57 | 141; 135 | 111; 58 |
| `wide` | 987; 76 | 493; 75 | 393; 222 | 482; 89 |
| Slowest across each controller's upgrade | 548, 295, 987 | 414, 718, 541 | 168, 611, 278 | 192, 182, 199 |
| Across the upgrade of all agents, 48 every 2 s | 240 | 165 | 294 | 191 |
| Across the leader's kill | 1,026 | 508 | 305 | 372 |
| Across the leader's pause | 386 | 525 | 423 | 551 |
| A controller's upgrade took | 17 to 18 s | 20 to 21 s | 26 to 32 s | 23 to 27 s |
| CPU of the switches' hosts with a controller down; with none down | | 55 to 70%; 22% | 32 to 41%; 26% | 30 to 38%; 25% |
| Loading | 99 s | 84 s | 85 s | 83 s |

Every fault fell among the commits, no rule was rewritten, and each upgrade was to the same build. The last three runs
shared one set of machines, whose hosts took back 0.7% of the switches' CPU time in the first, and about 3.5% in the other two.
One more run of `caed377` was stopped as it loaded, to make way for `1288a5e`.

`steady` had a p50 of 31 and a p99 of 130 on `caed377`, and 29 and 129 on `109db35`.

- **On `caed377`, commits were slow for seconds after a controller went.** Every agent redialled it 20 times a second, and
  the switches' hosts were up to 86% busy. `1288a5e` dials three times a second. It has other changes too, so the gain
  isn't shown to be from that alone.
- **A planned handover can still miss its goal**: one upgrade of the leader held a commit for 611 ms, against 500.
- **A host of 80 switches and 80 agents used 13.2 GiB** during the commits, and up to 13.9 once its tables had been read. Of
  that, 6.25 GiB were transparent huge pages. Earlier builds, without them, used 12 GiB. A controller's host used up to 3.8 GiB.

## Chaos

The full lab, with the commits of `chaos` for 420 s and faults of real machines in place of its own. The 4,519 commits near a
planned outage, of these or of the workload's own, were allowed beforehand to be refused, and aren't timed.

| slowest commit, in ms | `f0206a2` and `bc11126` | `0db6548` |
|---|---|---|
| A controller cut off from its peers for 8 s | 525 | 391 |
| Another, from everything | 403 | 125, but 2,005 just after it healed |
| The third, from its peers in one direction | 695 | 881 |
| 80 switches cut off from the controllers; power lost by one controller, by 80 spines, and by all controllers | not timed | not timed |
| A controller's machine destroyed, and replaced by an empty one | 778; ready after 76 s | 809; ready after 75 s |
| p99 and maximum of the 6,681 commits that had to succeed, and did | 682; 3,781 | 263; 2,005 |
| Outcome | **failed** | passed |

The first run **failed**: 3 probes of 9 million were lost, 6 to 7 s after the 80 spines on their paths were back. The
built-in switch's links are TCP connections, and one that had been quiet throughout didn't know that its peer had lost
power, so it lost one frame. They now use keep-alives. The second run repeats the first with that fix. In both, commits
flowed again 16 to 18 s after all controllers lost power.

## What gives out first

**A controller's memory.** Each holds every policy, so more controllers don't help. At four times the size 5.4 GiB were
in use after a collection, beyond the default heap of 2.75 GiB, and the process had grown to 13.4 GiB. Next comes the
**stream to every agent**: with 9,600 of them and no commit, a controller of `109db35` used 0.8 of a core, and its tunnel 0.6.
While that build loaded, shards moved 15 times with no fault, and not once afterwards. Loading grows with the size, and
kept the deciding thread 70 to 80% busy at full size.

Ten times was not run. In proportion it needs 13.5 GiB of live heap, so hosts of 64 GiB; 24,000 streams on each
controller, which is more than these hosts' limit of 20,000 open files; 2 cores for those streams at rest; and 14
minutes to load. A restart, which reads every policy, would take minutes. Past that, a controller would have to hold
only its own shards' policies.

## The audit

The [audit](../../docs/audit.md) ran for 440 s on nine hosts: one for the driver, each controller and each of five switches.
No delay was added to their network. There were 14 faults:

- Each controller was cut off for 8 s: one from its peers, one from everything, and one in one direction. So was a leaf, from the controllers.
- Each controller's host was paused for 10 s.
- Power was lost for 3 s by each controller in turn, a leaf, a spine, all controllers, and then all controllers and switches together.

| | `c171da5` | `7924be3` |
|---|---|---|
| Outcome | **failed**: five hosts didn't restart | **passed** |
| The audit's 13 checks | all held, after a restart by hand | all held |
| Commits; reads | 8,304; 23,266 | 11,547; 31,902 |
| Probes that arrived; that were lost and excused | 497,472; 54,080 | 487,530; 13,376 |
| Stale orders rejected; accepted | 16; 0 | 10; 0 |
| Agents that found their highest epoch on disk after a power loss | 7 of 7 | 7 of 7 |
| From the power loss of all controllers until one was ready | 97 s | 10 s, both times |

A lost probe is excused if a switch on its path was without power, or within 5 s of reaching a working cluster.

**The first run found a fault in the lab.** It doesn't sync its files in `pids/`, so a host's second power loss left them empty, and `lab start` refused to
read them. No controller ran until we deleted those files, so the last fault hit controllers that were already down. `7924be3` takes an empty file
for a process that has ended, and changes nothing in a controller or agent. The second run had the same faults at the same times; the audit's own choices have no seed.

Runs with one fault fewer passed at `df1bab9` and `d3c850e`. The first attempt of all hung: the audit didn't notice that a leaf's host had lost power,
and listened on a dead connection. It now uses TCP keep-alives.

## Repeating it

Give each host the same build. `a`, `b` and `c` are the controllers' hosts.

```sh
./hitless lab generate release --scale 1 --seed 7301 --out w
./hitless lab prepare --dir lab --workload w --controller-hosts a,b,c --switch-hosts s1,s2,... --switches-per-process 1
./hitless lab start --dir lab HOST                 # on each host, with its copy of "lab"; and again after a power loss
./hitless lab run --attach lab/lab.json --workload w --report report.json --declared-faults faults.jsonl
```

Once it says `Committing`, inject `release`'s faults:

| at | where | |
|---|---|---|
| 15 s | `a`, then `b`, then `c` | `scripts/lab-host lab upgrade-controller` |
| 105 s | all hosts of switches at once | `scripts/lab-host lab upgrade-agents 100` |
| 210 s | `a`, `b` and `c` at once | `scripts/lab-host lab kill-leader 3` |
| 270 s | the same | `scripts/lab-host lab pause-leader 10` |

For `gray`'s faults, run `scripts/lab-host lab slow-disk 20 --delay-ms 300` on a controller's host, and `scripts/lab-host lab hang-switches 20` on a host of
switches, where it freezes one process of them. Make a `cutBetween` with your own firewall, dropping packets both ways, and declare it:

```json
{"atUnixMs": 1767225600000, "do": "cutBetween", "target": "follower", "other": "follower", "controllers": ["c1", "c3"], "forMs": 20000}
```

Each host declares what it did in `lab/logs/faults.jsonl`. Keep joining those into the driver's `faults.jsonl`. Power losses and
partitions are yours to make and [declare](../../docs/lab.md#on-several-hosts). An agent's epoch is in
`lab/state/agents/SWITCH/fence`.

Against the baseline the seeds were 8401 (`steady --seconds 200`), 8402 (`steady --scale 4 --rate 20 --seconds 120`) and 8403 (`release`).
Controllers were started with `--controller-jvm=-Xmx16g`, and those of `c171da5` also with `--controller-jvm=-XX:SoftMaxHeapSize=12g`.
Both drivers had `-XX:+UseZGC -Xmx26g -XX:SoftMaxHeapSize=18g`, which `HITLESS_JAVA_OPTS` sets. Don't repeat that: a heap that grows [stalls the driver](../decisions/observing-many-hosts.md).

The other seeds were 7302 and 21 (`steady --seconds 200`), 25 (`chaos --seconds 420`), 26 (all hosts at full size:
`steady --rate 20 --seconds 300`) and 11 (power loss: `steady --scale 0.02 --seconds 240 --rate 50`). Their driver had `-Xmx26g`.

## Not run

- Any figure twice, but `release`'s in the full lab, or any on real hardware. The runs under "Power loss" and "Chaos" were not
  repeated on `caed377` or later, nor those in the full lab after `1288a5e`.
- Four times the size with a controller's default heap.
- Open vSwitch, five controllers, slow disks, a lossy network, or an upgrade between two builds.
- Faults at four times the size, and `chaos`'s cut links, paused switches and corrupted tables.
- A power loss that tears a block, or loses a new file's name: these disks do neither once anything is synced. `./check` now
  [tries the second](../../docs/testing.md), and builds without fsync.
