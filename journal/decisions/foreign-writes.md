# Learning of foreign writes
<!-- topic: Agents and switches -->

## The problem

An agent believed its memory until its next re-read, which was up to five minutes away. A review flushed a switch, which then
dropped everything for 287 s. It restarted Open vSwitch with `ovs-save`, which brought back revoked rules and mixed versions for
187 s. Commits were answered `IN_FORCE` all the while. Small labs hid this, since they re-read every 5 s.

## Options

One leaf with 17,000 rules of 170 tenants, one controller, two cores of a machine that was shared and busy. The times to mend
run from starting `ovs-ofctl` to the agent's last repair, three runs each. The commits are two rounds of 200, one after another.

| built-in switch | one rule modified | all flushed | idle CPU, agent + switch | commit, p50 | p99 |
|---|---|---|---|---|---|
| Neither | | | 4 + 1 ms/s | 24, 21 ms | 37, 31 ms |
| Read everything each second | 41 to 872 ms | 153 to 175 ms | 32 + 44 ms/s | 23, 22 ms | 41, 36 ms |
| **Flow monitor** | 13 to 21 ms | 196 to 228 ms | 5 + 1 ms/s | 21, 19 ms | 36, 33 ms |

| Open vSwitch 3.1 | one rule modified | all flushed | idle CPU, agent + switch | commit, p50 | p99 |
|---|---|---|---|---|---|
| Neither | | | 6 + 1 ms/s | 22, 23 ms | 35, 35 ms |
| Read everything each second | 216 to 474 ms | 215 to 284 ms | 27 + 96 ms/s | 26, 25 ms | 43, 45 ms |
| **Flow monitor** | 24 to 33 ms | 208 to 281 ms | 4 + 1 ms/s | 26, 21 ms | 36, 33 ms |

Polling needed no code of its own: it is `19e53e6` with `--reread-period-ms=1000` and `Device.monitor` made to do nothing.
Comparing the counts of entries was not built, since it can't see a modification.

## The choice

The monitor. What it costs a commit is lost in the noise, and polling would keep a tenth of a core busy for every idle switch.
Its updates also come on the agent's own connection, ahead of the reply to any later request. So an agent knows of every write that
came before its own bundle by the time that it could confirm that bundle, which no polling gives.

- **An update says only where to look.** The agent reads the parts that its cookie and its match name. The match is needed because a
  foreign entry may replace one of another cookie, which the monitor doesn't mention.
- **It replaced the takeover's fingerprints.** A successor reads again what the monitor has named. That also covers a change that
  leaves rows and stamps alone, which the fingerprints missed. The gap in an upgrade is no shorter for it. In eight upgrades each of
  `UpgradeGap`, run alternately at a load of 30 to 40, the medians were 32 to 42 ms at `5f346d6` and 41 to 51 ms now, and the worst gaps 201 and 206 ms.
  The cause of the difference was not looked for. That benchmark's controller is a stand-in, so it leaves out the echo of the predecessor.
- **Memory outlasts the connection.** That is right only if no other agent has served in between. Two agents could claim one
  generation, so the fence file now gives each generation to one.
- **The fragment mode has no monitor**, and is asked for every 800 ms. That is in all the idle figures above.

With the review's scripts, a leaf of 17,763 flows now lost traffic for 366 to 524 ms in a plain restart, and for 521 to 527 ms
with `ovs-save`. No packet was mixed in 15 restarts under commits.

## What went wrong

- A first measurement made the monitor seem to cost a commit 3 to 8 ms. It ran first, on a cold controller.
- The simulation found that an older state can't always be repaired slice by slice. If two tenants have swapped attachments since,
  each write is declined for the other's sake, for ever. A slice that is declined so for half a second is now removed first.
- It also found that a new agent refused a switch with no tenants whose floor table was flushed, as somebody else's.
- Agents first knew each other's generations by a constant in the low bits. A stranger who adds 2^40 keeps those, so they are a hash.
- The simulation at first excused too much: a full table on any switch that a stranger had ever written to, and the stamp of any damaged slice.
  Now a stranger's flow must still be in the tables, and the stamp itself must be the stranger's.

## What remains

A commit that needs no write to a switch didn't wait for it, even when it was known to be wrong. That was [mended later](../bugs/switches-in-doubt.md).
A program that writes without pause stops all commits on that switch. An agent that restarts together with its switch depends on
the controllers. Stale slices that each wait for the other's room were [mended later](../bugs/slices-waited-for-room.md). Changes to ports are not watched.
