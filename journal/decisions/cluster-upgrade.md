# The upgrade command stores nothing on disk
<!-- topic: For operators -->

**Problem.** The weekly upgrade was a shell loop around `cluster wait`. It watched no agent, and a restart command that returned early let it stop a second controller.

| question | choice | rejected, by reasoning |
|---|---|---|
| Who drives it? | The command line, through calls that 0.2.0 has | The leader: it can't come from 0.2.0, and controllers would need a login on every host |
| How does it go on after a stop? | What is left is whatever runs another release | A file of progress, which can disagree with the cluster. The price is that `--all` starts over |
| How does it know that a node has restarted? | By its release, or else by a new `startId` | Seeing it down, which a quick restart hides, and a replaced agent never is |
| What is trouble? | Anything that keeps the cluster from being well before the time-out. Nothing is restarted meanwhile | Stopping at the first alarm, since a restart on a busy host raises some that pass |

**A lease, added later.** At first nothing kept two commands apart, and `--all` started over. Now a run takes a lease before each step, and leaves with it the start ids of the nodes that were due. A node that has restarted has
another id, so the list can't call a node due that is done. The controllers keep it in memory: a step restarts one of them, and the next step tells it again. A setting in the ledger would be durable, but each
change of one is passed on to every agent. `--resume` is explicit, since a second `--all` may be meant for newer settings. An agent also gets a new id when its switch restarts, and `--resume` then leaves it out.

**Limits.** Controllers of 0.2.0 know no lease. Each controller has its own alarms, so those in the first answer of each count as old.

`RollingUpgradeTest` covers the stops. `ClusterUpgradeIT` upgrades a real cluster from 0.2.0 under commits, with a stop half-way. `--all` was run once on a lab of six switches.
