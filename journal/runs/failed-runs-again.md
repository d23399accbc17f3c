# The failed runs, made again

A model made each on six cores of a shared host, with its seed and options unchanged. Where the first record lacks an option, it has its default. *Idle* is those cores' share over the whole run, and * means that a build or tests at a low priority took the rest.

- `LOAD n` is `python3 -m audit.load --seed n --quick-compiler`.
- `PATHS` is `./hitless lab generate paths --scale 0.3 --seconds 30 --seed 49352 --tenant-share 0.0111 --out w && ./hitless lab run --workload w --report r.json --probe-rate 4000 --switches-per-process 240`.
- `RUSH` is `lab generate steady --scale 0.08 --tenant-share 0.01 --seed 9402 --seconds 40 --rate 10 --out w`, and `lab prepare --dir lab --workload w --controller-hosts 127.0.0.1 --switch-hosts 127.0.0.2 --switches-per-process 24`.
  The controller's `lab start` runs under `prlimit --nofile=512`. Once `lab run --attach lab/lab.json --workload w --report r.json --warm-up-s 2 --probe-rate 1000` commits, the switches' host runs `scripts/lab-host DIR rush-agents 2`.

| command | build | idle | result |
|---|---|---|---|
| `LOAD 910104 --drills fine-print` | `a963ec6e` | 62% | Passed |
| `LOAD 52004 --rate 20 --faults reboot --seconds 70 --gap 2` | `a963ec6e` | 42% | Passed. The slowest refill took at least 0.9 s |
| `LOAD 52004 --rate 20` | `a963ec6e` | 40% | **Failed** [in the lab](../bugs/lab-failed-beside-the-load.md), which left one of 89 faults out. Nothing else was found. 2.3 s |
| `LOAD 4440102 --dataplane ovs --seconds 80 --rate 12 --probe-rate 250 --network-files --faults power,cut,isolate,kill,zombie,empty-disk,old-disk,evict,reboot,agent-kill,agent-upgrade,cut-switches,name-returns,fourth-voter,fails-on-silent` | `a963ec6e` | 30% | Passed |
| `LOAD 53007 --rate 20 --network-files --ipv6` | `a963ec6e` | 25% | **Failed** in the lab, which left one of 115 faults out, and in the judge. The mended judge finds nothing else in that record. 2.8 s |
| `LOAD 53008 --rate 20 --network-files --ipv6 --dataplane ovs` | `a963ec6e` | 10% | **Failed** in the judge, and with two refusals for a silent leaf that they didn't change. Their message is K14's, but the failed commit was not found. 3.1 s |
| `PATHS`, with logs of the collector | `a963ec6e` | 10% | **Failed**: 26,356 leftover rules, 17 dropped, one refusal. 508 probes were excused. See [the causes](../bugs/paths-at-full-size.md) |
| `PATHS` with `--seconds 20 --tenant-share 0.002` and `--probe-rate 2000 --warm-up-s 3`, and the switches profiled | `a963ec6e` | 7% | **No verdict**: 61 silences |
| `PATHS` | Both causes mended | 8% | Passed. 4 of 207,886 probes were excused |
| `RUSH` | `a963ec6e`'s product | 14% | **Failed**: 20 of 400 commits refused, by [3-T67](../bugs/successor-without-a-stream.md) |
| `RUSH` | With its fix | * | Passed. The slowest commit took 0.9 s |
| `LOAD 6670001 --rate 10 --probe-rate 500 --network-files --faults drains-beside-cut,agentless-spine,blank-spine --seconds 16 --gap .1`, which is new | `a963ec6e`'s product | * | Passed |
| The same | `9af0c8e3` | * | **Failed**, as it should: 14 packets of hosts dropped. Four commits had no outcome |
| `LOAD 6660101 --seconds 90 --gap .8 --rate 10 --probe-rate 500 --network-files --faults evicts-after-refusals,evict,reboot,cut-link,tamper` | `a963ec6e`'s product | * | **Failed**: 205 packets of hosts dropped, about half of them traced to [3-T79](../bugs/blank-leaf-waited-for-others.md). Seven probes met a spine that took 5.3 s (U7). An alarm named a leaf 4 s after its agent served, which was not traced |
| `LOAD 6660101 --seconds 56 --rate 3 --probe-rate 300 --network-files --faults evicts-after-refusals` | The same | 34% | Passed |
| `LOAD 6660101 --seconds 30 --rate 1 --probe-rate 200 --network-files --faults evicts-after-refusals` | The same | * | Passed |
| `LOAD 6661039 --seconds 28 --gap 3 --rate 1 --probe-rate 200 --network-files --faults evicts-after-refusals,reboot-switch` | The same | * | Passed |
| `LOAD 6670002 --rate 5 --probe-rate 300 --network-files --faults blank-leaf --seconds 10 --gap .1`, which is new | Before the fix of 3-T79 | * | **Failed**: 104 dropped. A leaf sent again 7 s after it received |
| The same | With it | * | **Failed** by U7: an agent took 4 s to start, and 7 probes and 9 packets were dropped. The leaf sent as soon as it received |
| The same | With it | 40% | Passed |
| `./check ChaosIT-beside`, with `./check quick` on the same cores | The same | 0% | U7 showed, as marked: 105 probes dropped. The ten that the log quotes died at rebooted switches |

The runs with the fix of 3-T79 had its first form, which filled every blank switch.

**Not made again:** seeds 4110001, 41005, 45021, 52008, 52009, 53002, 53003, 53005 and 53006 of the load, and its older ones. Nor were `paths` on Open vSwitch, or the failed runs of `chaos`, `peak`, `gray`, `steady` and `release`.
