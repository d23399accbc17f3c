# The main job, through upgrades to 0.6.0 (`1099fa37`)

A model's script, which is not kept, ran three controllers, two leaves and two spines on Open vSwitch's user-space datapath, on three cores of a busy machine. Linux hosts under network files kept TCP (busy and idle) and UDP
(IPv6, fragments, pushed replies) open through the tracker, beside a guard. A tenant whose every version has its own DSCP and spine showed any mix. Under about three commits a second, `cluster upgrade` went forward, back and forward,
and then the level was raised to 9. The leader was killed, and paused for 10 s, on mixed releases, after going back and after the raise. At the end all agents were replaced at once, and then each was killed.

| from | commits | datagrams and probes | lost or mixed | forbidden ones that passed | connections cut | refused | slowest commit |
|---|---|---|---|---|---|---|---|
| 0.3.0 (`9af0c8e3`), level 6 | 593 | 124,285 | 0 | 0 of 17,819 | 0 | 0 | 1.7 s |
| 0.5.0, level 8 | 778 | 200,822 | 0 | 0 of 29,070 | 0 | 0 | 4.6 s |
| 0.2.0 (`5b814263`), level 5 | 525 | 71,668 | 0 | 0 of 4,535 | 0 | 0 | 1.8 s |

From 0.2.0, tracking and the guard began after the raise, since level 5 has neither. TCP retransmitted 13 segments in the run from 0.5.0, and none in the others.

**These are second runs.** The first ones from 0.3.0 and 0.5.0 each lost one probe, at the moment when the script, which numbered them by port, reached its own guard's port 445. In the first from 0.2.0, at a load average of 170, a killed agent
took 11 s to return and one commit was truthfully refused. Another took 11 s and was answered `COMMITTED`, probably by the paused controller.

**One kind of connection was cut,** and the run from 0.3.0 leaves it out: TCP from a port below 32,768 to one above, under a rule without ports, that opened at level 6. The first file applied after the raise cuts it. From 0.5.0 it lasts. That is [mended since](../bugs/guess-cut-an-old-connection.md).

It then mixed 0.5.0 and 0.6.0 at random, and raised the level halfway, through 16 faults: all controllers killed, one again in mid-start, agents killed or paused in mid-takeover, three agents at once,
a paused database, and emptied disks. None of 124,492 datagrams and probes was lost or mixed, no connection cut, and none of 1,008 commits refused, with a time-out of 60 s. The slowest took 24.5 s, while all controllers were starting again.
An earlier such run lost no packet either, but had three true refusals, since the script left a spine without an agent.
