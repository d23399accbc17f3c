# A harder day to measure: `cloud`
<!-- topic: Testing -->

**The problem.** `release` has 20 commits a second in a whole fabric, and its changes swing between two shapes. A real cloud commits ten times as often, mostly for one machine, and always has dead switches.
A build could meet every goal of `release` and refuse every wide commit there.

| question | options | choice |
|---|---|---|
| What does a commit beside a faulty switch expect? | `either`, as in `chaos`, with which today's build would pass; or the goal | The goal. A run fails until the controller meets it, and the classes keep the other commits readable |
| Which commits count as affected? | Those that name a faulty switch; or all whose tenant uses one | The tenant's. An unchanged dark edge delays the answer too, and so can an earlier commit that failed. At full size that is about 12% of the commits |
| How does a wide commit get new content? | New matches, which leave rules behind whenever a commit is refused or overtaken; or new actions | New actions. The workload stays valid in any order, and the checker compares whole rules at every hop |
| When may an attachment pass on? | After any removal; or only after one that no fault can hold up | The second, and 5 s later. Otherwise a right `CONFLICT` would count as a wrong refusal |
| When does the backlog's time begin? | When each commit was first due; or when the callers send it | When they send it. The stall is the callers', and would add 10 s whatever the controller does |

The generator draws from the same dice as before, so the other workloads are unchanged: `release`, `peak` and `chaos` gave the same bytes as `6bacc579` for one seed each.

One change reaches them. The agents' upgrade used to give up after three minutes of waiting for an agent that a fault held. It now waits for as long as that fault lasts, since a dark leaf is away for the whole run.

[The baseline](../runs/cloud-baseline.md) has the figures of release 0.6.0.
