# Following our own documents
<!-- topic: For operators -->

**Problem.** Every operator feature had a test, but the units had never run under systemd, and nobody had installed,
upgraded or restored a cluster with only `docs/` to go by. Tests written by the author share the author's assumptions.

**How.** Four `systemd-nspawn` containers (systemd 252) with a network namespace each: three controllers, and an agent beside
Open vSwitch with its dummy datapath. The commands were copied from [install.md](../../docs/install.md),
[security.md](../../docs/security.md) and [runbook.md](../../docs/runbook.md). A client committed ten times a second meanwhile.
The API was read by tools that we didn't write: `buf curl`, Redocly, `promtool` and Prometheus 2.42. The machine was busy
with other work, so the times say little.

| step | commits | refused | slowest |
|---|---|---|---|
| Upgrade of all controllers and the agent, to the same build | 672 | 0 | 0.97 s |
| The same, to a later build | 663 | 0 | 0.49 s |
| Renewal of all certificates | 69 | 0 | 0.07 s |
| A new authority, then a controller's restart | 264 | 0 | 0.16 s |

The age of a flow in Open vSwitch ran on through both upgrades, so it was not rewritten. After a restore, the plan named
the one tenant that had changed since the backup and the one slice that was unknown, and the switch was put back on confirming.
Each of the 15 alerts fired on made-up series, and two on the real cluster when it was stopped.

**Wrong guess.** We expected the units to fail: no capabilities, a read-only system, and native libraries unpacked into a
private `/tmp`. They ran unchanged. The faults were elsewhere.

| found | cause, and remedy |
|---|---|
| `buf curl --list-methods` failed, though our reflection test passed | Armeria signals "ready" in the middle of a send, and gRPC's reflection service then answers again. Every later answer was off by one; our test stopped a question too early. It now runs off the network's threads |
| No reflection for clients that know only v1alpha | Both are served |
| A key copied in as root stayed unused even after `chown` | A change of owner alters neither time nor size. Whether a file is readable now counts as a change, and the warning says "permission denied" |
| A loop over `systemctl restart` would stop a second controller while the first was away | `hitless cluster wait`, below |
| Nothing said whether an upgrade had reached every agent | Controllers and agents report their release, and `hitless status` counts them |
| An agent logged nothing, neither when it served nor when its controller's address was wrong | A line for each |
| The OpenAPI description explained nothing, and 32 metrics had no help | It now repeats the comments of the `.proto` files, and every metric has help |
| A mistyped flag was pushed off the screen by the whole help, and nested commands had no examples | Two lines; examples for each |
| The page counted 0 commits flipping, above a list of six marked "flip" | The list is the ledger's, which hears of a flip late. It now says "flip or collect" |

**Waiting for a restarted controller.** `Type=notify` would make `systemctl restart` wait by itself. It was not built: a new
cluster's first `systemctl start` would hang until all three were up, Java has no unix datagrams to notify with, and it
can't see that *another* controller is down, which is what makes a restart unsafe. `cluster wait` asks the cluster, so it serves
before a restart as well as after.

**JVM flags** were written twice, in the launcher and in the lab, so the lab could have measured flags that don't ship. Both
now read `packaging/jvm`. The lab still sizes heaps by the switches that a process serves.
