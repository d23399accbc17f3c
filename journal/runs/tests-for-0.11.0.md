# Tests of 0.10.0's fixes, and of 0.11.0's changes for speed

Two testers, both models that wrote none of the code, tried real processes on four crowded cores each. Every find repeated, and its control passed.

## The fixes of 0.10.0 (`fb4715535`)

| id | find | state |
|---|---|---|
| TF1 | After one IPv6 ping, a new holder of its address aborted Open vSwitch on both edges. It was new in 0.10.0 | [Mended](../bugs/forgetting-a-ping-aborted-the-switch.md) |
| TF2 | A token without ports took another tenant's named interface, or half of its bond, by its number | [Mended](../bugs/number-took-anothers-interface.md) |
| TF3 | A full table refused four more kinds of removal | [Two are mended](../bugs/more-removals-needed-room.md), and two are part of LI4 |
| TF4 | A restore gave an address's earlier holder the lost holder's connections | Mended |
| TF5 | Forgetting the pings of 25,000 hosts stopped another tenant's packets for 44 s. It was new in 0.10.0 | [Mended](../bugs/forgetting-pings-stalled-the-switch.md) |

These held:

- Seals, through a replacement with the agent dead, flaps, renumbering and a frame of LACP.
- About 750 random files, edits, windows and rollbacks, with seven kills of controllers and 240,000 probes. A window outlasted the upgrade, the raise and two restores.
- Of 23 kinds of removal under a spent share of the tables, all but the known 11-N14.
- The replacement of a voter by a spare, with 14 faults in the middle of it. None of 836 commits was lost.

Clearing a port's `external_ids` once disabled its seal, which was not repeated. Three removals in confirm windows were refused on full tables, perhaps as the manual says.
The kernel datapath, seals across a restart of Open vSwitch, quotas of bytes and ids, and hung disks during a replacement were not tried.

## The changes for speed

| id | find | state |
|---|---|---|
| TS1 | The seventeenth blank leaf that was back before its spine waited 30 s | [Mended](../bugs/unplaced-leaves-waited-for-a-slot.md), and the tester's script passed |
| TS2 | A busy owner kept old rules for 15.5 s | [Mended](../bugs/old-rules-outstayed-14-s.md), and the tester's script passed |
| TS3 | A spine's planned reboot raised a false alarm | [Mended](../bugs/returning-spine-raised-an-alarm.md) |

Three runs with 7,200 commits raced refills against commits, handovers, second reboots, kills, pauses and cuts, and left no slice wrong or missing. Two of them had hubs, and nodes of 0.9.0.

**All three runs of `audit.load` failed.** None found a mix, a leak, a lost commit or a stale read.

| seed | build | set-up | findings |
|---|---|---|---|
| 7101 | `b77942432` | Built-in switches, 101 faults | TS3, and 37 `no-outcome` of the busiest tenant |
| 7102 | `245860af2` | From 0.9.0 and back and forth, with hubs | Two `upgrade` and one `wrong-reason`. The tester took them for the audit's: it upgrades no hub, and doesn't know the refusal of a token without ports |
| 7103 | `d0a80055e` | Open vSwitch, 46 faults | TS3, and one each of `rebuilt-late`, `waited-for-unchanged` and `no-outcome`, which are not traced |

Reading ahead beside evictions from the cache, a stream with a full window, and five voters were not tried.
