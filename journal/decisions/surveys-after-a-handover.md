# After a handover the switches are surveyed in turn
<!-- topic: Speed -->

**Problem.** In a full-size `release`, 100 of the 110 slowest commits came within 3 s of a new epoch. Most were small, and every one of their phases was slow, so no single step was to blame.
In those seconds each new owner surveyed all 2,400 switches, at about 1,150 a second between the two. Every agent synced the epoch to its disk, and the owners listed 100 to 400 shards a second, nearly all of which differed only by a write that was on its way.
A deciding thread's batches took 100 to 600 ms. A wide commit also carried a survey ahead of each of its 500 writes.

## What a survey is for

| purpose | is it urgent after a handover? |
|---|---|
| It fences the switch | No. Every order carries the epoch, so a switch that the new owner writes to is fenced by that write. What an old owner can still write elsewhere is what the ledger asked of it |
| It brings the links, guards and level | No, unless those have changed. Then the survey still goes ahead of any order |
| It finds wrong slices | Only where there is a sign. Agents tell every controller of drift, each controller keeps the findings of all shards, and firm evidence is in the ledger |

No answer ever waited for the surveys of switches that its commit didn't write to, so the promises rested on these three facts already.

## The choice

An epoch that only moves shards or adds a member no longer makes a survey stale. Whoever gained shards or joined *sweeps* the switches, one each 3 ms, and no order waits for that.
A switch with a firm sign is surveyed at once, as before. One whose last digests differed in a shard of the new owner comes first in the sweep. Any other new epoch, such as a restore's or a new level's, has all surveyed as before.
The three epochs at the end of each controller's turn in an upgrade come within a second, and now share one sweep.

| option | verdict |
|---|---|
| [At most 32 surveys unanswered](what-a-failover-costs.md) | Kept, but it only bounds a queue. Prompt agents still took 2 in a millisecond |
| A slower pace alone | Rejected earlier, since more wide commits would carry 500 surveys |
| **A slower pace, and none ahead of a write** | Chosen. A wide commit during the sweep still waits for up to 500 syncs of the epoch, each on its own agent |
| No sweep, and only the survey each minute | Not tried. A repair that the old owner had not recorded could wait for a minute |

## What it gains

`lab generate steady --scale 1 --rate 20 --seconds 72 --seed 91002`, with only the tenants that commit and 20,000 probes a second. The leader was paused for 3 s, and 8 s later all controllers were upgraded.
`b86a6876` and this change ran in turn on 32 AMD EPYC cores that ran nothing else, and every run kept every promise. The first two runs waited 77 and 15 processor-seconds for their host, and the others 1 to 7. The script is `trial/day`, in this change's commit.

| ms | before | after |
|---|---|---|
| **p99 of all 1,440 commits** | **532, 376, 298** | **311, 203, 206** |
| p99 of `small` | 401, 198, 206 | 132, 111, 115 |
| The slowest in the upgrade | 687, 354, 336 | 229, 205, 185 |
| The slowest in the pause | 900, 735, 819 | 720, 492, 600 |
| The median of `wide` | 143, 122, 109 | 125, 111, 114 |

The slowest commits of the upgrade are now wide ones. A small one still takes up to 185 ms when the first controller stops, against 25 at other times.

A second version of the same change (`06ba0ac6`) was written at the same time, and dropped. In one run beside its parent, with three pauses and a kill, 18 commits took over 250 ms against 34, but the host was also quieter.
What is left of a kill includes about 3 ms at each agent for its lost stream, in code that it has never run. It loads no class for that, so the start-up cache can't help.

**What it costs.** A slice that is wrong with no firm sign, and that the old owner had not finished with, may be found up to 7 s later at 2,400 switches, and 72 s later at 24,000. Ordinary surveys come no oftener than that anyway.
A switch that gets no order hears of the epoch that much later too. The runs' CPU was the same.

## Where it meets other features

| assumption | now | test |
|---|---|---|
| A write follows a survey of its epoch | Only one of its level and of its switch's settings | `SurveyPaceTest` |
| A new owner soon surveys every switch | In turn | The planted bug `new-owner-leaves-the-survey-to-others` |
| The underlay's new owner learns the routes from surveys | It asks for them itself, and a survey only confirms them | The simulation's trials of the underlay |

## At 500 commits a second the must is far off

`lab generate peak --scale 1 --seconds 70 --seed 91003`, cut to its first 70 s and to the tenants that commit, with 1,000 probes a second. The only fault was the controllers' upgrade, from the eighth second.
The later build is `2760315e`, which has other changes too. The machine was of the same kind. The first run of each build waited 636 and 235 processor-seconds for its host, and was stopped after 260 s with no figures. The other four kept every promise.

| | `b86a6876` | `2760315e` |
|---|---|---|
| p50, in ms | 890, 883 | 664, 865 |
| **p99, in s** | **20.8, 28.4** | **9.5, 9.9** |
| The slowest, in s | 27, 49 | 25, 13 |
| The upgrade took, in s | 90, 89 | 86, 88 |

**The must is 400 ms.** These figures are also much worse than the 2.1 s of 0.6.0, which came from a bare driver with no probes, checker or observer. The two were not run alike, so we don't know whether this is a regression.
Even the median commit spent 80 to 130 ms in each of receiving, beginning, preparing and committing, with 21 of the 32 cores busy. So the deciding threads seem to have been behind throughout, and not only after an epoch.
The slowest commits spent most of their time in the client, before the attempt that succeeded. One guess is that two controllers now carry all shards for most of the upgrade, since the third [rehearses](rehearsing-while-spared.md). [The trace](../runs/the-upgrade-at-500-a-second.md) came later.
