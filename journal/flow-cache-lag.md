# Open vSwitch's flow cache lags behind a bundle

## The problem

Open vSwitch confirms a bundle when its tables have changed. Packets go by its flow cache, which a background thread
revises later. So "prepared", "in force" and "collected" could each be reported before they were true of packets.

## What was tried

`scripts/measure-flow-cache` fills the cache with 10,000 flows, changes the stamped version in a bundle, applies a cure,
and from then on counts the packets that still come out with the old stamp. Open vSwitch 3.1, dummy datapath, 30 flips
for each cure, 20 of them watched. The machine was very busy with other work.

| cure | ms to confirm, median / max | stale packets | longest lag, ms | ms for 10,000 packets: warm; after a flip |
|---|---|---|---|---|
| none | 0.3 / 1.8 | 4,446 | 60 | 700; 725 |
| `revalidator/wait` | 36 / 80 | 96 | 9 | 773; 725 |
| `revalidator/wait` twice | 346 / 518 | 0 | 0 | 687; 755 |
| **`revalidator/purge`** | 52 / 85 | 0 | 0 | 724; 815 |
| `flow-limit=0` | 0.5 / 6.1 | 0 | 0 | 725; 741 |

**A wrong answer first.** An earlier run, on a quiet machine, showed no stale packet after one wait (35 ms to confirm;
purge 33 ms), and that looked like the best cure because it keeps the cache full. But each flip had found the
revalidator idle. The wait returns when the *current* pass ends, and that pass may have begun before the bundle. Once
every other flip came 10 ms after another bundle, as it does under load, stale packets appeared. Two waits are right,
but the second often sleeps until the next periodic pass, half a second later.

**What this can't show** is the price of having no cache. The dummy ports carry about 14,000 packets/s whatever the
cure, which hides it. A kernel datapath would send every packet to user space, and was not available.

## The choice

Purge after every bundle, and after becoming master, in case the old agent died between the two. The cache stays on, and
refilling it made the next 10,000 packets 13 to 21% slower. Writes that wait together share a bundle, and so a purge.

The first version skipped the purge when the database said `flow-limit=0`. That made a promise depend on a setting that
can change while the agent runs, so now it always purges.

`OpenVswitchTest` holds this with 10,000 flows, and fails when the purge is taken out.
