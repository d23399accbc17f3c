# Two probes "out of order" were one drop at a blank switch (U7)

**Found by** `scripts/strict-chaos` at `97867c4a`, and traced in that run's history.

**How it showed.** At leaf-3 a probe of `new-3` "needs version 6 or later", and two that followed fit only version 5.

| s | |
|---|---|
| 0 | Version 6 is submitted. It deletes the tenant's attachments |
| 7.48 | leaf-3 reboots. Version 6 is not yet in force |
| 29.35 | The reboot's excuse ends |
| 29.42 | leaf-3 is still blank, and turns the first probe away as not admitted |
| 29.64 | It gets version 5 back, with its attachment |
| 30.30, 30.76 | The two probes are delivered by version 5 |
| 33.28 | The attachment is removed, and 0.5 s later version 6 is `IN_FORCE` |

**The cause.** No edge went back. A blank switch admits nothing, and so would version 6. The checker calls a probe dropped only if no possible version explains it, so it took this drop for version 6, and blamed the two probes that were right.
What broke a promise is the drop: the refill came 0.3 s too late, which is [U7](slow-reboots.md). The ten of [the loss of all hosts' power](../runs/many-machines.md#all-hosts-at-once-at-full-size) were put down to the same.

**Nothing was changed.** The checker fails such a run either way, and only the name is wrong. To leave such probes out of the edge's order would make it pass a run with an unexcused drop.
