# Under overload a rebooted switch came back late, and its packets were dropped
<!-- topic: Bugs -->

**Found by** [the full-size run of `cloud`](../runs/cloud-on-0.8.0.md), which dropped 2,938 probes. Those that we read ended at spines, so we first suspected the routes, or old versions that were collected too early.

## What the drops were

`cloud` ran with 360 switches and 120 commits a second on six cores, which is far too few, and each dropped probe was set beside the outages on its path.

| probes | ended | cause |
|---|---|---|
| 70 | `NOT_ADMITTED` at a spine | They came from a rebooted leaf that had its rules, and whose neighbours had yet to open their links |
| 34 | `UNDELIVERABLE` at a spine | They were bound for such a leaf |
| The rest | With no hop at all | The lab's own switches were starved, and the lab said that it could not observe them |

Four leaves were concerned, all after a planned reboot, for up to 29 s beyond the 5 s that are allowed. No other probe that was seen at a switch was dropped.
A second full-size run had the same two endings, and `NOT_ADMITTED` at leaves that were still blank. Its ten listed probes "out of order" were one such leaf too: a blank edge looks like the version that removes the machine.

## Why a return was slow

The deciding threads were busy all the time, with batches of 130 ms and an inbox that was up to 0.9 s behind. From its claim to its admission alone, a leaf took 2.4 to 4 s.

| cause | now | shown by |
|---|---|---|
| A switch returned only while it was nobody's leftover, and every open wave that changes it makes it one. Under load some wave is always open | A leftover of the open wave alone doesn't count. In exchange the ledger ignores a commit record that goes on without a switch whose links are no longer closed | `ReturnUnderOverloadTest`, and the planted bugs `rule-01-commit-passes-a-returned-switch` and `isolation-outlasts-an-overload` |
| Commits then waited 2 s for it. If that was too short, as it is when one wave takes longer, it stayed out for 10 s more | That time grows with the controllers' lag, and is seldom needed | The same test |
| The survey that finds it right queued behind the 2,400 that a new epoch calls for, which leave at about 300 a second from a busy controller | An isolated switch's surveys go first | `RebootedLeafTest` |
| A return passes through an inbox about fourteen times | The ledger's records, the questions about a former instance, and the first 15 s of each agent's stream pass the rest of the inbox, for up to half of each batch | `InboxTest`, for the order alone |
| A refill's allowance covered 50 ms, however seldom the controller came by | It covers up to 200 ms | By reading |
| When another administrative record came first, the finding was thrown away, and the switch was asked again | It is proposed again at once | By reading |
| A switch that had rebooted while it was still `LEAVING` had its links closed afterwards | It stays in | `ReturnUnderOverloadTest` |

The simulation has at most six tenants, which leave gaps between their waves. So with the first two causes planted, a switch under starved controllers still returned within the 20 batches that it is allowed. What catches the first is a wave that stays open, because it waits for another switch.

## What is left

From level 12, a switch that comes back blank [skips most of these passes](../decisions/blank-returns.md). The rest of this section is about level 11.

A return still takes a dozen passes, so a controller whose *batches* take half a second makes it miss the 5 s. Only keeping up prevents that.

**The next full-size run still failed,** with 11,107 probes dropped and 46 wrong refusals. Until the leader's kill at 213 s, the count of isolated switches stayed at the 13 to 15 that the faults explain, but for two samples of 19.
In the run before, it had been 15 to 25 from 50 s on, but that cluster was also much further behind, so this is no measure of these changes alone.
After the kill the host took away up to 16 of the 32 cores, a controller got a quarter of a core, and its batches took 0.2 to 2 s. The ten drops that the report lists were all sent after 300 s, and ended as those above do or, once, at a core switch.

The drops of three runs of [`audit.load`](../runs/tests-for-0.8.0.md), whose rebooted leaves got their routes late, were not run again. A leaf on the underlay needs one more record and a new plan after its return.
