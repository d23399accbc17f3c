# 24,000 switches on 0.9.0: every promise kept, and a p99 of 2.4 s on worse machines

[The last such day](24000-switches.md) lost most of its tail to one slow controller. So this was the question for separate machines:
**With [slow controllers relieved](../decisions/slow-rounds.md), and with G1, does the same day meet the must?** It did not.

This is **one run** of `0bca43ebd`, with the commands and the 54 virtual machines of the last one, but with `--seconds 340 --seed 10703`. A hub was killed at 215 s.
The round trip between machines was at least 3 ms, where it had been 2. They differed by 2.1 times in a short test, after which the controllers got the three fastest, and the slowest were left out. That test foretold little:
**from 100 s to 240 s, and again from 300 s, the host of `c1` took away about four of its eight cores.** Last time that lasted for 20 s. So the two days don't show what the build gained or lost.

## Against the targets

| | must | measured | |
|---|---|---|---|
| Promises | All kept | All 68,000 commits went through, none of 7.4 million probes was lost, and no rule was rewritten | Met |
| p99; slowest | 500 ms; 3 s | **2,360 ms; 7.8 s,** against 1,363 ms and 10.9 s | **Missed** |
| Rules | 100 million | 100 million. A controller had up to 4.4 GiB of memory, against 3.7. Loading took 383 s, against 322, with the driver's machine full at first | Met |
| A controller's open files | 2,000 | 312, and 651 while it rehearsed. At 2,400 switches, 271 and 576 | Met |
| Its idle CPU, over that at 2,400 switches | 2 | 1.3: it was 0.22 to 0.24 cores, against 0.15 to 0.19 | Met |
| Its return, likewise | 2 | 1.1: it was 27, 30 and 27 s from its stop until it had its share, against 25, 21 and 28 | Met |
| The slowest other commit while a hall is entered | 2 s | 0.80 s for one hall and 0.46 s for the next. It was 0.41 s beside a drain, and 0.49 s beside nothing | Met |
| The slowest commit in the 10 s after a hub's death | 2 s | 1,998 ms. In the 10 s before, it was 2,062 ms | At the limit. The death can't be told from the day's noise |
| What hubs add to a small commit at 2,400 switches | 2 ms | -1.1, 3.4 and 2.2 ms, at medians of 44 to 53 | **Not shown** |

- The figures for 2,400 switches are from the same build, workload and rate, with hubs, on nine more machines. That day was stopped after its controllers' upgrade. Its controllers had slow machines, which flatters both ratios.
- Each hall had 2,406 switches and 40,131 links, and no agents. They were entered after the day, beside the 24,000 real agents and 50 small commits a second.
- The cost of hubs is from one lab on eight cores that were 70% busy, with one hall behind hubs and one without, and three samples of 400 commits for each. [Earlier measurements](../decisions/hubs.md#the-extra-hop) on quieter cores gave 0 to 1.8 ms.

## Where the time went

Times are in ms. A series is "p50 / p90 / p99 / slowest".

| | |
|---|---|
| All commits | 152 / 607 / **2,360** / 7,823 |
| The lab's floor just after the run, for `small` and for `wide`: the median; the slowest | 95 and 307; 149 and 694. Last time the medians were 45 and 131, so **the machines alone were twice as slow** |
| The first 21 s, with no fault | 89 / 167 / 329 / 800 |
| The controllers' upgrade, while their hosts took away about a core at most | 111 / 276 / 790 / 1,999 |
| From the start of the agents' upgrade until the hub's death | 235 / 996 / 3,437 / 7,823 |
| From the leader's kill until it was back | 182 / 667 / 2,146 / 5,874 |
| From its pause until it was back | 290 / 1,007 / 2,481 / 3,759 |
| Beginning; committing | 18 / 77 / 234 / 756; 17 / 73 / 195 / 742 |
| Preparing; flipping | 30 / 135 / 614 / 4,127; 49 / 188 / 653 / 2,979 |
| Cores that the hosts took away, of eight, over the day | 2.7, 0.8 and 1.3 at the controllers. At the 40 hosts of switches the median was 1.0, and seven lost 2.4 to 3.7 |
| A deciding thread ran | 49, 68 and 56% of the time |

## What the comparison of rounds did

It moved the shards off `c1` at 120, 144 and 189 s, and off no other controller. The probations were 20, 40 and then 80 s, and the leader's kill ended the last. It had also done so once when loading began, for 22 s, which we did not expect and did not trace.

| seconds | who owned | a small commit's median at `c1` | at the others | their p99 |
|---|---|---|---|---|
| 115 to 120 | All three | 824 | 139 and 148 | 2,069 and 1,968 |
| 120 to 141 | Two | | 160 and 132 | 840 and 630 |
| 141 to 145 | All three | 1,407 | 430 and 198 | 2,742 and 1,303 |
| 185 to 190 | All three | 1,878 | 696 and 580 | 4,120 and 4,152 |
| 190 to 215 | Two | | 177 and 200 | 846 and 940 |

So for about 110 s a third of the commits took under 0.4 s at the median, where `c1` would have needed 0.8 to 1.9. There was no run without it.

| the slowest 680 commits | |
|---|---|
| 305 | **A second slow controller.** They were `c3`'s, from 165 to 175 s, while its host took away nearly three cores. With `c1` out, no majority could relieve it |
| 266 | **The two tries of `c1`,** from 140 to 150 s and from 180 to 190. Our guess that a try is cheap was wrong. It gets its whole share within 0.7 s, keeps it for 3 to 4 s, and the three handovers delay the others' commits too |
| 100 | The leader's kill and its pause, when `c1` was needed however slow it was. It owned 96 of them |

**Next, a controller that was slow should keep only its first five shards until their rounds have been compared.** That is not built.

## What limits it next, on the way to 100,000 switches

[The last day's table](24000-switches.md#what-limits-it-next-on-the-way-to-100000-switches) stands, and this one changes its order.

| | at 24,000 | at 100,000, in proportion |
|---|---|---|
| **Three controllers have no slack.** One that is slow, upgraded or dead leaves two, and then no second can be relieved | Their deciding threads ran 57 to 79% of the time. The upgrade of the controllers alone had a p99 of 790 ms, which is over the must | Five controllers, or [a spare](../decisions/spare-controller.md), share the owning, but not the next row |
| **One applying thread.** Every replica applies every record | With no shards, `c1`'s deciding thread still ran 34 to 45% of the time on its slow machine. It was 20% on a quick one | Over a core on a slow machine at 830 commits a second. **This is the wall,** and it takes several ledgers |
| The slowest of many machines | Two empty rounds to 500 switches and two empty appends took 307 ms at the median and up to 694, which leaves the must next to no room on these machines | Some machine is always slow |
| An epoch costs work at every switch | 25 epochs in the day. A round of surveys takes 72 s, by the code | 5 minutes |
| Loading | 383 s | 27 minutes for the same share of the tables |
| Fixed bounds | The fabric grew to 28,812 switches and 487,683 links | The underlay has labels for 32,766 |

## Not run

- The day twice, or on machines whose cores are their own, which is what the must needs.
- 400 million rules, Open vSwitch, or `cloud` at this size.
- `cloud` with hubs at any size. One try with 240 switches on four shared cores was stopped before its verdict, since a controller took 80 s to start there.
