# The promises, checked at `1099fa37`

A model ran these on three cores of a machine whose load average reached 175. "Held" means only that the named runs saw nothing. The known issues were not run again, and stand against their promises. At the same time [other testers](second-tests-for-0.6.0.md) broke 38, 58, 76, 79, 91, 101, 110, 111, 119 and 162.

| promises | verdict | how |
|---|---|---|
| 1 to 7, 9 to 19, 22, 33 to 38, 52, 63, 65, 70, 85, 86, 90, 91, 95 | held | L1 (Open vSwitch) and L2 (built-in), by the project's judge: 86 faults, 2,395 versions, 222,000 probes of which 9% were excused. N2 by another judge |
| 20, 21, 26, 27, 39, 76 | held | W1, W2, by a checker of our own: 1,328 versions replayed, 512 windows, 93 automatic rollbacks, and none confirmed by an earlier request (not judged beside a controller's fault). C1, C2: a thief and fabric edits were refused in a window |
| 24, 25, 30, 42, 43, 82, 83 | held | C1, C2: ten random plans agree with diffs and dumps; 22 invalid changes; collected after 12.1 s, 32 live versions; packets held for 9 s arrived; a commit of 87% of a table got in beside four busy tenants in 1.7 s |
| 64, 67, 69, 152, 153 | held | C1, C2: 25 admin calls with both other roles, and no other tenant's name in 12 reads; entries outlasted a lost disk. N2: 2,328 entries |
| 87, 88, 89, 100 to 105 | held | C1, C2, with real frames. The known issues stand, and another tester broke 100 with a machine that is left out and returns |
| 114, 158 to 164, 168 | held | C1, C2, C3: folders, plans, deletion, 28 commands as JSON, and a gRPC client made by reflection |
| 117 to 119 | held | C2, C3, N2: UDP over IPv4, new tenants, a dead agent, expiry and the 800 entries |
| 46, 53, 55, 59, 84, 106, 108, 110, 111, 131, 133, 143 to 146, 169, 172 | held | O1, O2: a slow disk, a partial cut, drains, an eviction, a hold through restarts, a cold start and a restore. No probe was lost in those steps |
| 44, 72 | held | B1: of 1,200 waiting commits 200 got a 503 and left no record; 0.16 s beside a check of 150,000 rules |
| 47, 48, 56, 60, 61, 74, 78 | held | L1, L2, N2, as far as their schedules drew such faults, and with small tables |
| 31, 32, 41, 57, 58, 134 | held | The drills of D2, D3 and D4; 32 with a day of one minute |
| 99, 130 | held | H1, H2: a Linux host's TCP went on through a move; exit codes 1 and 2 |
| 62, 136, 137, 141 | held | U1, from 0.3.0 to level 9: 92 commits, and 0 of 12,401 probes lost |
| 8, 28, 45 | held in part | **L1 failed:** after all switches rebooted on three cores, refills took up to 13.5 s, and 51 packets were lost. That fits U7, and was not traced. It also had two 503s with no fault. Nothing in L2, N2, W1 or W2 |
| 29, 49, 54, 79, 115 | held in part | W1, W2, O1, O2, N2: only their plainest cases |
| 66, 149, 155, 156 | held in part | B1, B2, C1, C2: one tenant's queue, 100 tenants, half a table, a request's size and items, and lowered bounds on ids. Not memory, the log, the heap or 4 GiB |
| 68, 75, 93, 167 | held in part | C1, C2: every exit code but 4, and 6 in O1; a wrong tag, with no lost disks; stateless replies at level 9; the page is served |
| 97, 98 | held in part | H1, H2: dhclient, SLAAC, wrong tags. Not DHCPv6, or TCP without `mac` |
| 107, 109, 113, 116, 150 | held in part | O1: one cut link of a Clos, one removed leaf, one revoked token. In O2 BFD flapped on the starved cores |
| 138 to 140, 142 | held in part | U1. `raise-level` was refused, but named the older controller and not the older agent. No data before 0.3.0 |
| 154 | held in part | B3, with one controller: a light token queued for 16 ms, and a heavy one for 145. With three (B1, B2) the cores were full first, and both waited alike |
| 170, 171 | held in part | O1, O2, with Prometheus 2.42: all 28 rules load and find their metrics. Four fired in time, and eight were pending. An agent that is `NOT_IN_FABRIC` raises no alert, on purpose |
| 174 | held in part | deb: install, upgrade and purge under a private root, with no systemd |
| 96 | **broken** | A1, A2: without `mac`, an endpoint gets half of its ARP budget ([3-T103](../bugs/learning-halves-arp-answers.md)). The rest of it held in H1 and H2 |
| 173 | **broken** | proto: the archive's `operator.proto` imports a file that it lacks, which is mended since (3-T95). Its steps were not run |
| 23, 40, 50, 51, 71, 73, 77, 80, 81, 92, 94, 112, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 132, 135, 147, 148, 151, 157, 165, 166, 175 | not checked | Of these, only 127 had no verdict for 0.5.0 either |

## The runs

The scripts that are named by a file were the testers' own, and are not kept.

| run | command | exit |
|---|---|---|
| L1 | `python3 -B -m audit.load --seed 8160101 --dataplane ovs --network-files --ipv6 --quick-compiler --rate 20 --probe-rate 1000 --seconds 100 --gap 1.3` | 1: see 8 |
| C1 | `python3 -B direct.py 8160103` | 1: our mistakes: a `timeoutMs` above an hour is accepted, and a guard named no existing tenant |
| D1 | `python3 -B -m audit.load --seed 8160102 --quick-compiler --rate 10 --probe-rate 300 --drills fine-print,retention,full-disk,fair-turns,network-file,held-token,wrong-member,bad-backup,old-disks` | 2: `retention` needs a lab of its own |
| W1 | `python3 -B windows.py 8160104` | 0 |
| O1 | `python3 -B ops.py 8160105` | 1: our check took `COLLECTED` for a failure; and see 171 |
| H1 | `python3 -B hosts.py` | 1: see 96 |
| B1 | `python3 -B bounds.py 8160106` | 1: see 154; our bound on ids was too high |
| D2 | `python3 -B -m audit.load --seed 8160107 --quick-compiler --rate 10 --probe-rate 300 --drills fine-print,network-file,wrong-member,full-disk,bad-backup,old-disks` | 2: `bad-backup` can't follow `full-disk`. `--judge` passes the four drills before it |
| B2 | `python3 -B bounds.py 8160112 fair ids` | 1: see 154 |
| N1 | `python3 -B newer_features_load.py --seed 8160108 --seconds 80 --faults cah --rate 15 --probe-rate 600 --windows .15` | 1: its model revives a tenant that is rolled back to a deletion; N2 has that mended |
| B3 | `python3 -B bounds.py 8160113 fair single` | 0 |
| W2 | `python3 -B windows.py 8160109 ovs kills` | 0 |
| D3 | `python3 -B -m audit.load --seed 8160114 --quick-compiler --rate 10 --probe-rate 300 --drills bad-backup,false-marks,old-disks` | 0 |
| C2 | `python3 -B direct.py 8160110 ovs` | 1: our guards were too large; a commit after them timed out; `trace` found no path, as in C3 |
| N2 | `python3 -B newer_features_load.py --seed 8160108 --seconds 80 --faults cah --rate 15 --probe-rate 600 --windows .15 --keep N2` | 0 |
| H2 | `python3 -B hosts.py` | 1: see 96 |
| O2 | `python3 -B ops.py 8160111 ovs` | 1: see 107 |
| C3 | `python3 -B direct.py 8160115 ovs commands guards pages` | 1: `trace` found no path, while BFD flapped |
| A1 | `python3 -B arp_budget_is_halved.py` | 1 |
| AC | `python3 -B arp_budget_is_halved.py control` | 0 |
| A2 | `python3 -B arp_budget_is_halved.py` | 1 |
| G1 | `python3 -B guard_burst_stalls_commits.py` | 0: a commit waited 4.8 s behind 78 changes of guards |
| GC | `python3 -B guard_burst_stalls_commits.py control` | 0: 0.1 s |
| G2 | `python3 -B guard_burst_stalls_commits.py` | 0: the same |
| U1 | `python3 -B upgrade.py` | 1: see 138 |
| L2 | `python3 -B -m audit.load --seed 8160116 --network-files --quick-compiler --rate 10 --probe-rate 400 --seconds 50 --faults all,-reboot-all` | 0 |
| M1 | `timeout 240 python3 -B mixed_calls_under_faults.py 8160117` | 1: 13 reads that its model disputes, probably for the same flaw as N1; the shorter M2 has that mended |
| M2 | `timeout 150 python3 -B mixed_calls_under_faults.py 8160117` | 0 |
| D4 | `timeout -s INT 165 python3 -B -m audit.load --seed 8160118 --quick-compiler --rate 10 --probe-rate 300 --drills retention` | 0 |
| proto | `bash archive_lacks_guards_proto.sh`, twice, and once with `control` | 1, 1, 0 |
| deb | `bash debs.sh` | 0 |
