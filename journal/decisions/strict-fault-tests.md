# Undoing what made the fault tests softer
<!-- topic: Testing -->

## The problem

A review read the history, and found that several fault tests had been changed after they failed. Each change had a reason, and
together they meant that a slow system could not fail. The rule is to fix the system, so they are undone (`c8157f8`, `5be7a65`).

| it was | it is |
|---|---|
| Faults marked `afterRecovery` waited for the controllers, and `chaos` had a tenth more commits for late faults to meet | No fault waits, and the extra commits are gone |
| An upgrade of the controllers waited until all were well, and one of the agents until its first batch served | Each begins at its time. Only the later steps wait for the earlier |
| Starting a rebooted switch held up the faults of all other switches | Only those of that switch |
| A reboot's excuse lasted until the agent said that it served, and began again after each hindrance | It ends 5 s after switch and agent were started. The 5 s stand still while no working cluster is in reach |
| A commit that was answered `COMMITTED` and never `IN_FORCE` was only late | It is `wronglyRefused` |
| The lab itself refused a commit that it couldn't parse | It posts the JSON, and the cluster answers |
| The checker excused an evicted edge, which no contract does | Removed |
| The lab [metered a paused Open vSwitch's backlog](paused-open-vswitch.md) | It doesn't |

With a rebooted switch's agent stalled for 25 s, the old lab excused 12,791 lost probes and passed the run. Now it excuses 2,515,
counts 10,364 as dropped, and fails it.

## How the 5 s are counted

The contract says "until 5 s after its processes were started again with a working cluster in reach". If the cluster goes away a
moment after the start, there are three readings. Starting the 5 s again is what the review objected to. Ignoring it fails every
system, since no agent can rebuild without a controller. We stop the clock, as the contract does for corruption. A killed agent doesn't stop it.

## The price

A run now depends on how fast processes start. [runs.md](../runs/lab-runs.md#with-the-strict-lab) has every run, and most failed, on
four cores. `ChaosIT` lets 59% of its commits be refused because, of ten switches, each fault hits one that most tenants
use. The generator's rule is the same at any size, so the strict form, `scripts/strict-chaos`, has 24 switches and changes nothing in what is generated.
