# The promises, checked at `a963ec6e`

A model ran these on three cores of a busy machine. "Kept" means only that the named runs saw nothing. The known issues were not run again, and stand against their promises.

| promises | verdict | evidence |
|---|---|---|
| 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 21, 22, 24, 26, 27, 33, 34, 35, 36, 37, 38, 39, 42, 45, 46, 48, 52, 53, 56, 60, 61, 63, 65, 70, 85, 86, 90, 91 | kept | L1j (Open vSwitch) and L2 (built-in), by the project's judge: 152 faults, 2,348 versions, 422,000 probes of which 15% were excused |
| 8 | **broken** | 3-T69, 3-T70, in an adoption. No unexcused loss in L1j, L2, C1, C2 or U1 |
| 20, 28 | kept | L1j, L2. C1, C2: refused after 3.03 of 3 s, naming the silent switch |
| 23 | kept | wide: 80 leaves, built-in, by the project's judge |
| 25, 30, 32, 43, 44, 47, 55, 57, 58, 64, 66, 67, 68, 69, 72, 74, 75, 76, 82, 83, 84, 87, 88, 89, 93, 96, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 113, 114, 116, 117, 118, 119, 127, 130, 131, 133, 134, 143, 144, 145, 149, 150, 152, 153, 154, 155, 156, 158, 159, 160, 161, 162, 163, 164, 167, 168, 169, 170, 172, 174 | not checked |  |
| 29 | kept | C1, C2: in force in 0.04 s beside a silent spine. K14 was not tried |
| 31 | kept (in part) | C1, C2: an unknown fingerprint gets 503 sendChange; a large commit retried through five restarts made one version. C1's BROKEN line was the script's mistake: it wanted 409 for a wrong fingerprint under a used id, where api.md gives sendChange |
| 40, 71, 80 | kept | C1, C2: 6,400 random packets under 16 random policies agree with an independent model in fate, DSCP, ECN and TTL. `copy` was not tried |
| 41, 81 | kept (in part) | C1, C2: 48 forged frames, protocol 0 and ports 0 are dropped. Overlapping fragments and bad lengths were not tried |
| 49 | kept (in part) | C1, C2: table 5 deleted and put back, with controllers running. L1j's tampering |
| 50 | kept (in part) | D1: twin-agents, new-hardware |
| 51 | kept (in part) | L1j: reboot-switch. Saved flows were not tried |
| 54 | kept | C1, C2: exit 0 on SIGTERM; c2 crashed and returned while c1 was gone |
| 59 | kept | D1: restore |
| 62, 136, 137, 138, 139, 140, 141, 142 | kept (in part) | U1, built-in, from 0.3.0 and not 0.1 or 0.2.0: 91 commits, 0 of 12,217 lost. One controller and one agent went back |
| 73 | kept (in part) | D1: other-tables |
| 77 | kept (in part) | C1, C2: 21 of 21 calls past their deadline got 503. L1j, L2: late-call, late-request |
| 78 | kept (in part) | C1, C2: all three list a waiting commit and its switch |
| 79 | **broken** | 3-T71, 3-T81 |
| 92 | kept (in part) | hosts: the limit is set, and a flushed connection is learnt again. Open vSwitch only |
| 94 | kept | hosts: after 1,500 lone fragments, another tenant had 10 of 10 fragmented exchanges |
| 95 | kept | hosts; L1j |
| 112, 147, 148 | kept | C1, C2 |
| 115 | **broken** | 3-T71 |
| 120 | kept | C1, C2: none of 2,210 guarded packets passed in a restore |
| 121, 122, 123 | **broken** | 3-T69, 3-T70 |
| 124, 125, 126 | kept (in part) | steps: every step and both undos, with a half-moved tenant, lost 0 of 5,371. No crash, and controllers were up |
| 128 | kept (in part) | hosts: an interface. No bond |
| 129 | kept (in part) | No crash of Open vSwitch in L1, D1 or C1. Cache misses were not measured |
| 132 | kept | D1: forced-start |
| 135 | kept | sites: one new leader, slowest commit 0.4 s. Only the leader's site, built-in |
| 146 | kept | C1, C2: 0 of 4,684 lost. 3-O6 was not tried |
| 151 | kept (in part) | D1: new-authority. The warning was not tried |
| 157, 165, 166 | kept (in part) | C1, C2: an interrupted apply, repeated through five restarts, made one version. The client's traffic and budget were not observed |
| 171 | kept (in part) | C1, C2: the metrics of a hold and a foreign write. Prometheus was not run |
| 173, 175 | kept (in part) | pack: getting-started.md from the archives; commands start with a damaged or cut cache. Not install.md, demo or noexec |

## The runs

The scripts that are named by a file were the model's own, and are not kept. L1 ended in a crash of the judge, since mended, and L1j judges its record. C1 failed by one trace and by a mistake of the script.

| run | command | result |
|---|---|---|
| L1 | `python3 -B -m audit.load --seed 7150101 --dataplane ovs --network-files --ipv6 --quick-compiler --rate 20 --probe-rate 1000 --seconds 120` | exit 1 |
| L2 | `python3 -B -m audit.load --seed 7150102 --network-files --quick-compiler --rate 20 --probe-rate 1000 --seconds 100` | exit 0 |
| D1 | `python3 -B -m audit.load --seed 7150103 --dataplane ovs --quick-compiler --rate 10 --probe-rate 300 --drills other-tables,new-authority,twin-agents,new-hardware,fine-print,forced-start,restore` | exit 0 |
| frag1 | `python3 -B adopt_misreads_first_fragments.py` | exit 1 |
| router1 | `python3 -B adopt_skips_traffic_through_a_router.py` | exit 1 |
| trace1 | `python3 -B trace_ignores_far_end.py` | exit 1 |
| C1 | `python3 -B contract.py 7150104 ovs` | exit 1 |
| router2 | `python3 -B adopt_skips_traffic_through_a_router.py` | exit 1 |
| routerC | `python3 -B adopt_skips_traffic_through_a_router.py control` | exit 0 |
| frag2 | `python3 -B adopt_misreads_first_fragments.py deny` | exit 1 |
| fragC | `python3 -B adopt_misreads_first_fragments.py control` | exit 0 |
| trace2 | `python3 -B trace_ignores_far_end.py ovs` | exit 1 |
| bfd1 | `python3 -B trace_calls_working_link_lost.py` | exit 0 |
| traceC | `python3 -B trace_ignores_far_end.py control` | exit 0 |
| U1 | `python3 -B upgrade.py` | exit 0 |
| L1j | `python3 -B load.py --judge L1` | exit 0 |
| C2 | `python3 -B contract.py 7150105` | exit 0 |
| bfd2 | `python3 -B trace_calls_working_link_lost.py agent` | exit 1 |
| steps | `python3 -B adopt_steps.py` | exit 0 |
| sites | `python3 -B sites.py` | exit 0 |
| hosts | `python3 -B hosts.py` | exit 0 |
| pack | `bash packages.sh` | exit 0 |
| wide | `python3 -B -m audit wide` | exit 0 |
| raise2 | `python3 -B raise_beside_evicted_switch.py` | exit 0 |
| bfd3 | `python3 -B trace_calls_working_link_lost.py agent` | exit 1 |
| bfdC | `python3 -B trace_calls_working_link_lost.py agent control` | exit 0 |
