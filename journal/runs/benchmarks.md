# Benchmarks

The figure that matters most is the p99 from a commit's scheduled submission until it is in force, in the `release`
[workload](../../docs/workloads.md) at full size: 2,400 switches, 180,000 tenants and 40 million rules. **For `7924be3` it was 106 ms, against a goal of
250** and the baseline's 153, pooled over three runs each on a 32-core machine that they had to themselves. On separate virtual machines it was 164 to 186 ms.
The goals for `steady`, `burst`, capacity and a kill at the peak are missed. **Since the fixes of 0.2.0, so is this one**: in a shorter run on another machine,
[`a5684a17` had 450 and 499 ms](#n-what-the-fixes-up-to-a5684a17-cost-in-release-at-full-size-on-the-epyc-machine), where `9aeba45` had 210 to 220.

![Every commit of the first full-size release run, with the faults shaded](plots/release-over-time.svg)

The **baseline** is commit `e92d93a`, an early build that runs whole workloads. TLS, tokens and fsync are on everywhere, with three controllers and
the built-in switch. A class's *floor* is the time of two empty ledger writes and two empty rounds to its switches. Times are in ms unless a unit is given.

## The goals

Letters name the runs below, which have the machine and the command. Figures are at full size unless they say otherwise. In F and H to L each figure is one run.
The table is older than the fixes of 0.2.0, whose cost is in M and N. Its last commit is `7924be3`, which differs from `c171da5` only in the lab. Neither ran `burst`, `ramp` or one machine's `steady` at full size.

| | goal | reached | baseline | |
|---|---|---|---|---|
| Promises broken, in any run | 0 | 0 in A to L. On earlier commits, probes were dropped [on a starved machine](../decisions/starved-machine.md), [in a starved `chaos` on Open vSwitch](lab-runs.md#runs-on-open-vswitch), [three in `chaos` on many machines](many-machines.md#chaos), and 929,290 while tables were refilled [after every switch lost power](many-machines.md#power-loss). **That last run failed, and nothing since is shown to mend it** | 0 | met in these runs |
| **`release`: p99** | **250** | **106**: 98, 113, 99 (A). 164 on 14 machines; 186 and 165 on 34 (F) | 153: 162, 151, 143 (A). 281 on 14 machines (F) | **met** |
| `steady`: p99 of `small`; of `path` | 25 | 31; 36 (B) | 40; 46 (B) | **missed** |
| `steady`: p99 of `wide`; of `pinpoint` | 100 | 147; 33, of under 50 commits each (B). Of over 1,000 each at a quarter size: 132; 54 to 65 (B′) | 150; 43 (B). 133; 67 to 74 (B′) | `wide` **missed** |
| `steady`: p99 over the floor's p99 | 3 times | `small` 0.9 to 1.7; `wide` 2.0 to 3.2 (B) | 1.5 to 1.7; 2.2 to 2.8 (B) | met, but for `wide` |
| The same changes on OVN | 30 times lower | [58 to 132 times](against-ovn.md) in three rounds at 48 switches; 52 times in one at 120; 48 times on a busy machine (L) | 62 times (L) | met |
| `small`: p99 at full size over p99 at 2% | 1.5 | 0.8: 31 (B) over 38 (D) | 0.8: 40 over 52 | met, though B and D are of different commits, and run 20 processes against 96 |
| `burst`: p99, first round | 250 | `small` 540 and 633, `wide` 626 and 682. At a quarter size, `small` 961 to 1,573 (E) | At a quarter size, `small` 786 to 1,408 (E) | **missed**, and **worse** than the baseline |
| Most `small` commits/s with p99 under 250 | 5,000 | 2,000; 3,000 in one run of three (H) | 2,000 (H) | **missed** |
| Slowest commit across a crash, pause or isolation, at peak | 1.5 s | Kill at 500/s: 1,655 and 2,074 (E). At 20/s: kill 301 to 381, pause 363 to 644 (A). [Isolation](many-machines.md#chaos) was not timed at the peak, nor was a pause | Kill at 500/s: 1,951 to 2,781 at a quarter size (E). At 20/s: kill 564 to 715, pause 380 to 964 (A) | **missed** at peak |
| Slowest across a planned handover: of shards; of leadership too | 250; 500 | 208 to 244 over all three upgrades (A); 197 to 283 (C); 168 to 611 (F); 441 to **1,240** on a busy machine (I) | 202 to 278 (A); 191 to 277 (C) | met in A; **missed** at times in C, F and I |
| Rules read back, and rewritten, by a healthy takeover | 0, 0; digests in 5 s | 0, 0; 1.2 s (A), and 1.7 s at 500/s (E) | 0, 0; 1.2 s (A) | met |
| Rules rewritten by an agent restart | 0 | 0 (A, C, F, I) | 0 (A, C) | met |
| A rebooted switch forwards again | 5 s | Refilled in 0.4 to 0.7 s, five times four switches (I). 104 s if [all reboot at once](many-machines.md#power-loss) | 1.8 s (J) | met for a few |
| Old rules collected after in force, p99 | 1 s | 626 (A); 983 and **1,350** at 500/s (E); **1,767** over the soak, with its cold start (I) | 630 to 636 (A) | met in A; **missed** in a burst and in the soak |
| A commit that can never fit is refused | 1 s | At a quarter size, p99 265 and **1,093** at worst, on a very busy machine (K); [190 at worst](early-runs.md#overload) earlier | 91 at worst, on a quiet one (K) | missed by one refusal in 104 |
| Other tenants' p99 beside a dead or slow switch or a runaway tenant | 2 times | 0.6 to 0.7 times at a tenth (G). [0.9 and 2.4 times](early-runs.md#overload) on a busy machine | 0.7 to 0.8 (G) | met at a tenth |
| All controllers restarted, until commits flow | 30 s | 18 s (J). On starved machines 34 s (J) and **58 s** (I) | 16 s (J) | met on a quiet machine |
| An empty disk, until it votes | 120 s | 24 s (I) | 14 s (J) | met |
| Loading 40 million rules | 180 s | 104 to 120 s (A); 122 to 162 s (B); 83 to 123 s (F) | 100 to 120 s (A); 124 to 170 s (B) | met |
| Memory: a controller; the whole lab | 4,096; 32,768 MiB | 3,713; 30,866 (A). 3,812; 30,098 over an hour, and **34,072** while its record was checked (I); **35,130** once in E | 4,421; 38,175 (A) | met in A |
| Memory flat over an hour | | 29,038 MiB once the agents are upgraded, and 29,658 at the end (I) | 15,941 and 16,980 at a tenth of the size (I) | within 3% |
| 4 times the fabric and the rate: `steady`'s p99 | 2 times | 1.3 times: 106 against 80 (F) | 1.4 times: 119 against 83 (F) | met, with a heap of 16 GiB |

**What is in the way.**

- For `small` and `path` in `steady`, the floor: its p99 alone is 22 to 32 ms in B. [A single ledger write](../decisions/one-ledger-write.md) saved 4 ms and was not kept.
- For `wide`, the owner's one deciding thread checks and records 10,000 rules, and then the slowest of 500 switches decides. [The journal](../decisions/where-a-commit-spends-its-time.md) has each step.
- For `burst` and capacity, probably the machine's CPU. That is unproven: each keeps only 21 to 23 of its 32 virtual cores busy, of which the controllers take 7 to 9, and the agents, switches and lab the rest. [Relieving the deciding threads](../decisions/store-writes.md) didn't help.
- `burst`'s slowest commits fall in its first three seconds, probably while code is being compiled; but later seconds have commits of 200 to 400 ms too.
- For a kill at the peak, two controllers do the work of three, on a machine where the third is starting again. Commits stay slow until the burst ends.
- Collection is a further record and a further round to the switches after a grace period of 500 ms, so it is late whenever commits are.
- A start compiles code, reads every policy and shakes hands with 2,400 agents. That is CPU, and is probably why restarts and upgrades are slow on a busy machine. The one slow refusal was not looked into.
- When every switch reboots at once, the controllers must send all 40 million rules again, which takes about as long as loading them.

## The runs

The **EPYC** machine is a virtual one with 32 AMD EPYC cores, which ran nothing else; its host had other tenants. The **Xeon** machine
has 32 Intel Xeon cores and 125 GiB. Reports are not kept in the repository. In the runs on one machine, the switches share ten
processes, except that at 2% each has its own; and an upgrade is to the same build. Above 30 switches the lab starts every process from a
trained start-up cache, which the release doesn't have, and it gives the agents JVM flags of its own.

### A: `release` at full size against the baseline, on the Xeon machine

```sh
scripts/benchmark e92d93a 7924be3 release --scale 1 --seed 9901
```

| in the order run | seed | p50 | **p99** | `small`, p99 | `wide`, p50 | `wide`, p99 | slowest across the controllers' upgrade | kill | pause | loading | lab, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 9901 | 15 | **162** | 112 | 117 | 306 | 278 | 715 | 449 | 120 s | 36,525 |
| `7924be3` | 9901 | 12 | **98** | 57 | 84 | 208 | 208 | 381 | 363 | 120 s | 30,866 |
| baseline | 9902 | 14 | **151** | 101 | 105 | 338 | 214 | 564 | 380 | 100 s | 38,175 |
| `7924be3` | 9902 | 13 | **113** | 79 | 84 | 244 | 244 | 301 | 399 | 106 s | 30,590 |
| baseline | 9903 | 13 | **143** | 107 | 99 | 479 | 202 | 576 | 964 | 107 s | 36,746 |
| `7924be3` | 9903 | 12 | **99** | 56 | 77 | 307 | 228 | 315 | 644 | 104 s | 30,029 |

Pooled over 18,000 commits, **the p99 is 153 for the baseline and 106 for `7924be3`**. Every run kept every promise and refused nothing, under about 21,000 probes a second. A run has under 220 `wide` commits.
Each commit ran under its own lab, and the later one upgrades agents host by host, which is part of the gain. The agents' upgrade ends after the last commit in both, and the controllers' takes longer in the later one.
In the first round the controllers' metrics were read ten times a second around the kill, to time the digests.

Earlier single runs on this machine had a p99 of 166 (`b917aae`), 90 (`9dc972a`) and 81 (`d3c850e`, against the baseline's 144). At a load average of 100 to 260, `8b060e9` had **1,532**.

### B: `steady` at full size against the baseline, on the EPYC machine

```sh
scripts/benchmark e92d93a 022659e steady --scale 1 --seed 941
scripts/benchmark e92d93a d3c850e steady --scale 0.25 --seconds 140 --classes pinpoint,wide --seed 961    # B′
```

| for each seed | all, p50 | all, p99 | `small`, p99 | its floor | `wide`, p50 | B′: `wide`, p50 | B′: `wide`, p99 | B′: `pinpoint`, p99 |
|---|---|---|---|---|---|---|---|---|
| baseline | 18, 21, 16 | 96, 107, 89 | 38, 45, 28 | 25, 26, 19 | 92, 99, 84 | 79, 79, 82 | 132, 127, 143 | 71, 67, 74 |
| later | 17, 15, 14 | 84, 81, 78 | 33, 38, 26 | 32, 22, 29 | 84, 76, 74 | 64, 68, 69 | 122, **145**, 113 | 65, 56, 54 |

The goals' table pools each class's three runs: 1,471 `small` and 233 `path` in B, and 1,082 `wide` in B′. The median `wide` commit is a sixth faster, but **its p99 is not**.
The first four runs of B waited 92 to 802 CPU-seconds for their host, the baseline's more than the others.

### C: `release` at a quarter size against the baseline, on the EPYC machine

```sh
scripts/benchmark e92d93a faf9bdc release --scale 0.25 --seconds 150 --seed 951
```

| in the order run | seed | p50 | **p99** | `wide`, p50 | slowest across the controllers' upgrade | kill | pause | upgrade took | loading | lab, MiB | CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 951 | 28 | **158** | 132 | 235 | 604 | 561 | 46 s | 42 s | 24,925 | 5,963 |
| `faf9bdc` | 951 | 22 | **119** | 92 | 200 | 148 | 643 | 62 s | 37 s | 20,327 | 5,371 |
| baseline | 952 | 27 | **156** | 121 | 277 | 528 | 513 | 44 s | 35 s | 25,423 | 5,737 |
| `faf9bdc` | 952 | 21 | **124** | 88 | 283 | 188 | 537 | 61 s | 36 s | 20,972 | 5,014 |
| baseline | 953 | 26 | **175** | 120 | 191 | 694 | 509 | 45 s | 36 s | 25,445 | 5,712 |
| `faf9bdc` | 953 | 21 | **113** | 89 | 197 | 308 | 350 | 61 s | 36 s | 20,549 | 5,085 |

Pooled over 9,000 commits, **the p99 is 161 for the baseline and 119 for `faf9bdc`**. The controllers' upgrade takes longer, and the pause was worse in two rounds. Each
commit ran under its own lab. Three earlier rounds had 191 for the baseline and 147 for `ad248d1`: much the same ratio, so the work between those two commits isn't shown to help here.
The run is half the usual length, so elections weigh twice as much in its p99, and only about half of the agents' upgrade fell among the commits.

### D: `steady` at 2% against the baseline, on the EPYC machine

```sh
scripts/benchmark e92d93a c171da5 steady --scale 0.02 --seconds 100 --seed 971
```

| for each seed | all, p50 | all, p99 | `small`, p99 | pooled over 1,183 | its floor |
|---|---|---|---|---|---|
| baseline | 34, 26, 27 | 66, 52, 51 | 57, 42, 42 | 52 | 28, 41, 29 |
| `c171da5` | 24, 24, 24 | 49, 47, 43 | 41, 36, 38 | 38 | 38, 45, 28 |

The baseline's first two runs, with those of E, waited 214 and 46 CPU-seconds for their host, and the others under 6. This fabric is slower than the full one, probably because
it runs as 96 processes and not 20. Earlier, at 20 commits a second and at 48 and 240 switches, `109db35` was no faster than the baseline; those runs are in the plot below.

### E: `burst`

```sh
./hitless lab generate burst --scale 1 --seed 9101 --out w      # on the Xeon machine
./hitless lab run --workload w --report report.json
scripts/benchmark e92d93a c171da5 burst --scale 0.25 --seconds 20 --seed 971      # on the EPYC machine
```

| | first round: `small`, p50 | `small`, p99 | `wide`, p99 | second round, p99 | slowest across the kill | collected, p99 |
|---|---|---|---|---|---|---|
| Full size, about `173ce01`; builds ran beside it | 67 | 633 | 682 | 1,147 | 1,655 | 983 |
| Full size, `d3c850e` | 62 | 540 | 626 | 1,335 | 2,074 | 1,350 |
| Full size, `7ab4459`, which has [a writer that was removed](../decisions/store-writes.md); builds ran beside it | 107 | 1,129 | 1,170 | 1,857 | 3,157 | 1,615 |
| A quarter, baseline | 202, 251, 168 | 786; 1,408; 985 | 855; 1,844; 1,080 | 1,490; 1,595; 1,982 | 1,951; 2,323; 2,781 | 1,255; 1,515; 1,383 |
| A quarter, `c171da5` | 201, 179, 184 | 961; 1,497; 1,573 | 1,102; 1,989; 2,346 | 1,162; 1,116; 1,129 | 1,517; 1,787; 2,031 | 1,381; 1,463; 1,501 |

In all three rounds the later commit is better across the kill, and **worse in the tail of the first round**. We haven't found out why; the [throttle](../decisions/admitting-by-delay.md) and the
[window](../decisions/wide-waves.md) both make some commits wait when the cluster falls behind. Those runs warmed up for 5 s and not 10. Other full-size runs are in [the journal](../decisions/collectors-and-pages.md).

During the kill in the third row, `hitless_switches_unreconciled` was back at 0 on both survivors 1.7 s after the shards had moved.

### F: on separate machines

Commits, machines and commands are in [On many machines](many-machines.md#speed).

### G: `fairness` at a tenth of the size against the baseline, on the EPYC machine

```sh
scripts/benchmark e92d93a 2f39f20 fairness --scale 0.1 --seconds 75 --seed 721
```

| for each seed | usual, p50 | usual, p99 | bystanders, p99 | the runaway tenant, p99 | lab, MiB | CPU, s |
|---|---|---|---|---|---|---|
| baseline | 19, 18, 17 | 47, 46, 40 | 34, 30, 32 | 60, 57, 58 | 15,697; 15,969; 13,720 | 2,315; 2,135; 2,089 |
| `2f39f20` | 19, 21, 20 | 47, 47, 52 | 34, 32, 33 | 58, 60, 60 | 13,718; 12,982; 13,761 | 2,197; 2,023; 2,065 |

Bystanders are faster than usual probably because tenants that cross a troubled switch, the wide ones among them, are left out. Each p99 rests on 450 to 900
commits. With no fault of a controller, **the later commit is no faster**, and its median is up to 3 ms worse.

### H: capacity, on the Xeon machine

```sh
./hitless lab generate ramp --scale 1 --seed 9502 --out w
./hitless lab run --workload w --report report.json --give-up-at 10000
```

| p50; p99, for 10 s at each rate of `small` commits | 250 | 500 | 1,000 | 1,500 | 2,000 | 3,000 |
|---|---|---|---|---|---|---|
| `d3c850e` | 11; 39 | 12; 45 | 15; 49 | 19; 53 | 27; 76 | 68; **219** |
| `d3c850e` again, some hours later | 11; 38 | 12; 46 | 15; 49 | 22; 57 | 41; **116** | 327; 1,486 |
| `7ab4459`, with the writer | 11; 40 | 12; 45 | 16; 50 | 22; 59 | 38; **88** | 292; 1,238 |
| baseline\* | 11; 39 | 13; 45 | 19; 54 | 36; 82 | 68; **211** | 1,692; 4,954 |

The machine was quiet; [one more run](../decisions/store-writes.md) was not. At 5,000 a second the lab always stopped sending, with 10,000 unanswered. All that it had sent were committed.

\* The baseline's own lab can't give up or time a recovery. So in H to K it was started by the later lab, and with the later JVM flags, by adding
`--class-path "$(scripts/build-commit e92d93a)/cli/target/lib/*"` and, in all but I, `--controller-jvm=-Xmx3g`.

### I: an hour's soak, on the Xeon machine

```sh
./hitless lab generate soak --scale 1 --seed 9700 --out w
HITLESS_JAVA_OPTS=-Xmx48g ./hitless lab run --workload w --report soak.json \
  --controller-option=--keep-history-ms=600000 --controller-option=--keep-versions=10
```

**`c171da5` passed**: 72,000 commits under 76 million probes and 27 faults, with none refused and no promise broken. Smaller labs shared the machine, at a load average of 40 to 120.
Apart from the cold start, the slowest commit took 3.5 s, as another lab started. The cold start came when the machine was busiest: commits flowed after 58 s, the slowest took 77 s, and it took two minutes to catch up. That sets the run's p99, which is 33 s; the p50 is 19 ms.
An earlier soak (`df5adea`, seed 9100) **failed**, with 292 commits timed out at that point, and led to [a fix](../decisions/starved-machine.md#a-cold-start-at-full-size).

| medians of five minutes, MiB | from 10 min | 25 min | 40 min | 55 min |
|---|---|---|---|---|
| The whole lab | 29,038 | 29,577 | 29,553 | 29,658 |
| The largest controller | 3,776 | 3,674 | 3,727 | 3,572 |
| Agents | 7,642 | 8,018 | 7,568 | 8,143 |
| Switches | 6,568 | 6,646 | 6,685 | 6,725 |
| One controller's disk, at its least | 671 | 696 | 719 | 682 |
| Tables in use, % | 85.03 | 85.06 | 85.09 | 85.12 |
| The baseline\* at a tenth of the size: the whole lab | 15,941 | 16,046 | 16,378 | 16,980 |
| … its disk, at its least | 200 | 205 | 216 | 223 |

The lab never used over 30,098 MiB during the hour, but **34,072** while it checked the record afterwards. A disk held at most 1,130 MiB. History was kept for ten minutes so that it was trimmed; by default it grows for 25 hours first.

The agents take 4.8 GiB until their first upgrade makes 50 processes of 10. Between upgrades they creep, by garbage that waits in the old generation: in one process that we had collect twice, 11 minutes apart, it had grown by 4.6 MiB, of which 0.2 were live.
The switches' 2% was not looked into.

The baseline's run (seed 9701, `--probe-rate 2000 --switches-per-process 60`) was one of those beside it. It broke no promise, but **failed**, with 289 commits timed out after its cold start, just as another lab was loading on the same cores.

![Latency, table use, memory and disks over the hour](plots/soak.svg)

### J: restarts, on the Xeon machine

```sh
./hitless lab generate steady --scale 1 --seed 9100 --rate 20 --seconds 60 --out w
echo '{"atMs":5000,"do":"killController","forMs":3000,"target":"all"}' > w/faults.jsonl
./hitless lab run --workload w --report report.json --warm-up-s 3
```

On `d3c850e` and a quiet machine nothing was refused, and the slowest commit took 23 s. On `5ee9665`, at a load average of 140, **578 of 1,200 timed out**. With [the fix](../decisions/starved-machine.md#a-cold-start-at-full-size),
beside 64 busy loops and at a load average of 105, nothing was refused, and the slowest commit took 47 s.

The baseline\* had a nearly quiet machine, `--seed 9601 --seconds 150`, and the faults below, of which the last waited until the controllers had recovered. It refused nothing, and its slowest commit took 21 s. **It restarts sooner** than the later commits did.

```json
{"atMs":5000,"do":"rebootSwitches","forMs":1500,"switches":["leaf-1144","leaf-1029","leaf-485","core-180"]}
{"atMs":20000,"do":"killController","disk":"empty","forMs":3000,"target":"follower"}
{"atMs":100000,"do":"killController","forMs":3000,"target":"all"}
```

### K: refusals, on the Xeon machine

```sh
./hitless lab generate pressure --scale 0.25 --seed 9602 --out w
./hitless lab run --workload w --report report.json
```

Both builds refused the 104 commits that they should, and no other. The baseline\* took 25 ms at the median and 91 at worst, on a nearly quiet machine. `c171da5` took 58 and 1,093, on 22 cores beside the soak, at a load average of 110, so the two can't be compared.

### L: against OVN, on the Xeon machine

```sh
for system in ovn hitless; do python3 -m comparison $system --switches 48 --seed 9801 --seconds 40; done
```

For the baseline, copy `audit` and `comparison` into its tree. These ran in turn beside the soak, with 200 changes each; [the quieter rounds](against-ovn.md) are of older commits.

| | load average | p50 | p99 | slowest across the leader's kill | packets leaked |
|---|---|---|---|---|---|
| baseline | 61 | 31 | 80 | 396 | 0 |
| OVN | 64 | 3,089 | 4,963 | 11,650 | 3 in flips, and 432 with an agent paused |
| `c171da5` | 114 | 41 | 103 | 208 | 0 |

### M: what the fixes of 0.2.0 cost, in `release` at full size, on the EPYC machine

```sh
./hitless lab generate release --scale 1 --seed 9911 --seconds 200 --out w && ./hitless lab run --workload w --report r.json
```

| in the order run | p50 | **p99** | slowest | collected, p99 | the controllers' upgrade | the agents' | loading | lab, MiB |
|---|---|---|---|---|---|---|---|---|
| `9aeba45` | 27 | **215** | 558 | 750 | 93 s | 269 s | 157 s | 34,721 |
| `d29382e3` | 42 | **418** | 1,584 | 806 | 105 s | 271 s | 182 s | 35,585 |
| `9aeba45` | 27 | **193** | 587 | 778 | 91 s | 257 s | 137 s | 34,835 |
| `d29382e3` | 39 | **448** | 1,246 | 803 | 97 s | 280 s | 173 s | 35,493 |
| `9aeba45` | 27 | **190** | 579 | 678 | 91 s | 263 s | 139 s | 35,545 |

**The fixes up to `d29382e3` doubled the p99, which misses its goal**, and a run took 18% more CPU. Each of the five kept every promise, refused none of its 4,000 commits and lost none of over 7 million probes.
The machine's hour ran out during a third run of `d29382e3`. The workload is shorter than in A, so the upgrades overlap, and the agents' upgrade ends after the last commit.
Later fixes, such as the draining of links and a second sync of the audit trail, are not in these figures, but in N.

### N: what the fixes up to `a5684a17` cost, in `release` at full size, on the EPYC machine

The commands are those of M. Each commit generated its workload beforehand, and ran under its own lab.

| in the order run | p50 | **p99** | slowest | collected, p99 | the controllers' upgrade | slowest across it | the agents' upgrade | loading | lab, MiB | CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `9aeba45` | 27 | **216** | 743 | 693 | 93 s | 382 | 272 s | 147 s | 35,086 | 12,240 |
| `a5684a17` | 51 | **499** | 809 | 1,113 | 107 s | 809 | 285 s | 190 s | 35,585 | 15,036 |
| `9aeba45` | 27 | **210** | 560 | 691 | 94 s | 393 | 257 s | 144 s | 34,428 | 11,582 |
| `a5684a17` | 50 | **450** | 835 | 1,158 | 104 s | 783 | 287 s | 182 s | 35,191 | 14,545 |
| `9aeba45` | 28 | **220** | 655 | 786 | 92 s | 424 | 262 s | 147 s | 34,771 | 11,844 |
| `a5684a17` | | cut off | | | | | | | | |

**The p99 of `a5684a17` is 2.2 times that of `9aeba45`, and misses its goal.** Its p50 is nearly doubled, and a run takes 25% more CPU, which counts the lab, the loading and the final check.
It also misses three goals that `9aeba45` meets here: 1 s for collection, 180 s for loading, and 500 ms across a handover of leadership. Both miss the goals for memory, with 5,381 to 5,602 MiB in one controller.

Each of the five runs kept every promise, refused none of its 4,000 commits and rewrote no rule. Of over 7 million probes in each, none was dropped or mixed.
The machine's hour ran out during the third run of `a5684a17`, which left no report. The run was not made shorter to fit: at 100 s the leader would be killed in the middle of the controllers' upgrade.

Against `d29382e3` in M, the p50 is about 10 ms higher and collection is later, while the slowest commit is faster. Those are two runs each, made at different times, and the p99 of `9aeba45` is about a tenth higher here too.
Which fix costs what was not measured, nor were the fixes after `a5684a17`.

## Against size and rate

![Latency of small commits against the number of switches](plots/latency-by-switches.svg)

![Latency of small commits against the rate](plots/latency-by-rate.svg)

The points against size come from different workloads, and `release` has faults, so they are not joined.

## Repeating it

`scripts/benchmark OLD NEW WORKLOAD` builds both commits, runs them in turn on the same workloads with fresh seeds, and prints each
run and the pooled p99s. A was made by it, and B to E and G by the same steps. Give it a machine to itself.

`scripts/plot-benchmarks report.html` draws the first plot from a lab's report, and the others from [plots/runs.csv](plots/runs.csv),
whose rows are copied from the runs' reports. Given a second report, it draws [table use](early-runs.md#overload) from that.
