# Each planted bug runs only the trial that provokes it
<!-- topic: Testing -->

**The problem.** The planted bugs were the longest job of `./check`, at 19 minutes on 12 cores. Some were also caught by so few seeds that any change to a core could hide them.

All times here are from a machine with a load average of 50 to 110.

## Where the time went

The design review blamed the last rare bug, which ran on two threads while ten stood idle. So each bug now gets one thread, and threads that find no bug waiting join the open ones.
The first run of that caught 5 bugs in 100 s, nearly all at their first seed, so the guess was not the main cause. `jstat` showed 103 full collections in those 100 s, on a heap that was a tenth full.
With `-XX:TieredStopAtLevel=1` the JVM reserves 48 MiB for compiled code and not 240, and every bug has classes of its own. The JVM kept throwing code out. With 1 GiB reserved it used up to 194 MiB.

A bug's file can now name a `trial`, and its seeds then run nothing else. They are the same seeds within the same limit, so this gives a bug no more chances.
With all three changes the whole set took 49 minutes of CPU, against the 7,800 s [recorded earlier](check-side-by-side.md) for its whole class. We did not measure each change by itself.

## The rare bugs

No limit was raised. A bug that a rate of *p* catches is missed by *n* seeds with a chance of about e^(-*np*).

| bug | limit | before | the change | after |
|---|---|---|---|---|
| `carried-packets-affect-no-edge` | 100 | first at seed 61 | The new trial `ROUTES` | 20 of 100 |
| `last-path-removed-in-a-race` | 100 | first at 46 | The same | 16 of 100 |
| `flapping-link-not-held` | 100 | first at 41 | The same | 18 of 100 |
| `routes-change-all-at-once` | 100 | first at 31 | The same | 8 of 100 |
| `sweep-forgets-earlier-routes` | 100 | first at 16 | The same | 9 of 100 |
| `handover-misses-later-writes` | 200 | first at 92 | Commits on every switch during handovers, after the storm | 17 of 200 |
| `queue-room-never-looked-at-again` | 200 | none by its finale | Its finale is mended | 25 of 60 |
| `rule-02-no-leftover-is-harmless` | 400 | first at 93 | It names the finale `FAILED_COMMITS` | 45 of 60 |
| `rule-02-no-echo-within-a-series` | 400 | first at 121 | The same | 34 of 60 |

`ROUTES` is part of one seed in five. It plays the underlay's rare steps on a calm fabric of five switches or more. The underlay's own trial plays them only after a storm, each by chance, and is unchanged.

`FILL_A_TABLE` meant to have one tenant wait for the room that another had just given up. It let the cluster settle in between, so the room was always free, and the bug was caught only by other trials' luck.

Two attempts at the handover failed. One small commit 10 ms after the new agents started gave 2 of 200, and commits every 100 ms gave 2 of 100. Half of the simulated handovers take under 22 ms, so the commits now come at doubling gaps from 2 ms on.

Most other bugs were only seen to be caught early, and their rates were not measured. `queue-tokens-not-told-apart` is caught by 8 of its 200 seeds.
