# `cloud` runs worse with edits, so this branch has not landed
<!-- topic: For operators -->

On this branch `cloud` sends its machines as edits, and `cloud-json` is the earlier workload. Each ran once at each size, on three saturated cores and without the upgrades.

| switches | workload | dropped probes | bystanders' median |
|---|---|---|---|
| 48 | edits | 146 | 1,846 ms |
| 48 | JSON | 0 | 161 ms |
| 24 | edits | 180 | 1,325 ms |
| 24 | JSON | 9 | 385 ms |

## What is left

- Trace the drops. They were at closed links, a few seconds after the leader's pause, as rebooted leaves returned. At 48 switches one commit was also wrongly refused.
- Run both on a machine with cores to spare, to tell the edits' cost from the overload.
- Bring `CloudTest` and the manual up to date.
