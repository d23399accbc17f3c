# A busy controller keeps its shards, and a silent leader goes sooner
<!-- topic: Overload and recovery -->

**Problem.** On a release day with surges, all 60 shards moved twice in 13 s, once because a deciding thread that was hard at work was called stuck.
The work then [follows the shards](judge-of-health.md#shards-that-went-round-in-a-circle), with a takeover on top.

| was | is | the price |
|---|---|---|
| `stuck`: no batch has ended for 1 s | The second begins again whenever the thread has used CPU, during a batch's first 10 s | An endless loop is found after 11 s |
| `overloaded`: 10 s behind, and four times the best controller | Only while the median controller keeps up | None that we know of. Two that are overloaded used to pass all their work to the third |
| Ratis notices a silent leader after one to three time-outs | A follower that misses two heartbeats calls the leader. If that call is unanswered when one time-out is over, and a majority miss it, the best log stands | A leader that alone stands still for 250 to 500 ms is now always replaced, where it sometimes was |

We rejected counting events in place of batches, since one large record is one event. We also rejected an election after 150 ms. A third of the commits wait 400 ms for the shards in any case,
and a pause of 150 ms is common on a shared host. The early election is skipped while the cluster counts as starved, and if the follower's own timer was late.

`HealthMonitorTest` and the planted bug `health-busy-called-stuck` hold the first two rows. `MembershipTest` holds the third, and `ToleratedSilenceTest` its exception.
`MembershipTest` shows that a silent leader is not replaced before its time-out by making that time-out endless. It did so by holding Ratis's timer alone, and failed with this change. It now lengthens the new time-out too.

**Not mended:** [a starved agent that redials for minutes](kernel-guest.md). An agent that ran for 2 ms in every 500, and then for 10 ms in every 4 s, opened no new connection in 50 s, since an ended stream leaves its connection open.
So we take it that only handshakes which outlast their time limits repeat. That was not reproduced.
