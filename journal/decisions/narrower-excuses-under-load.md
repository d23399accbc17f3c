# The load excuses less, and evicts beside the underlay
<!-- topic: Testing -->

`audit.load` excused a fifth of its probes, and evicted no switch after a failed commit of a tenant with `towards`.

| excuse | was | is |
|---|---|---|
| Tampering | Every loss or mix on that switch | Only of the streams whose rules were deleted |
| An eviction | From 4 s before the call | From the call |
| A fault that begins within a second of a loss | Always | Not if a later probe on the same path arrived before it |
| A spine's reboot, on the underlay | Until 5 s after its start | 2 s, unless something else fails too |
| Open vSwitch's 8 s for dialling links again | For every probe, from 5 s after a switch's start | For probes that cross a link, from when the switch was whole, unless a switch on the way was frozen |

The report now counts each excuse.

Three faults aim at the underlay's spines: `drains-beside-cut`, `agentless-spine` and `blank-spine`. [On `9af0c8e3`](../runs/failed-runs-again.md), the judge finds packets lost beside the last two, as 3-F2 and 3-J7 would have it.
`blank-leaf` shows [3-T79](../bugs/blank-leaf-waited-for-others.md).

The fault `evicts-after-refusals` has two commits fail, evicts a leaf, and commits again. It aims at a switch that is in the way, but **in no run was the evicted leaf distrusted**, so it doesn't yet reach the case of 3-J1. The report counts both kinds.

The drill `full-disk` asked for all free room in one call, and stopped with ENOSPC if the leader wrote meanwhile. It now fills until none is left.

## Runs

All were on the built-in switch and three cores of a machine with a load over 100, with `--quick-compiler`. The new fault was still being changed. The last run has it as it is.

| seed and options | result |
|---|---|
| 4440103 `--rate 8 --probe-rate 300 --drills full-disk` | Passed |
| 6660101 `--seconds 90 --gap .8 --rate 10 --probe-rate 500 --network-files`, the new fault and `evict,reboot,cut-link,tamper` | **Failed**, with the same eight kinds of finding by the judge before. The lab failed to cut three links after reboots, and two stayed down. Of 54,599 probes, reboots excused 11,132, evictions 3,150 and tampering 1,392 |
| 6660101 `--seconds 56 --rate 3 --probe-rate 300 --network-files`, the new fault | **Failed**: a mistake in the fault's file, since mended, and 6 `needless-503` before any fault |
| The same with `--seconds 50 --gap 2 --rate 1 --probe-rate 200` | Passed |
| The same with `--seconds 30 --rate 1 --probe-rate 200` | **Failed**: 4 `needless-503` before any fault |
| 6661039 `--seconds 28 --gap 3 --rate 1 --probe-rate 200 --network-files`, the new fault and `reboot-switch`. The seed was picked to reboot a spine | **Failed**: 5 `needless-503` before any fault, and 15 probes dropped from 5.0 s after the spine's start. No host's packet was lost without an excuse |

They were [run again later](../runs/failed-runs-again.md). In the second run a plain `evict` made a leaf distrusted. The manual then lets its links close, and the judge excuses that only after a reboot.
