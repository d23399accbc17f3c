# Linux hosts on the kernel datapath, and restarting Open vSwitch under them
<!-- topic: Testing -->

## The problem

Operators run Open vSwitch's kernel datapath, and no test did, because the test machines have no such module. That hid [a crash at every few commits](no-purge.md). It also hid that a tenant lost 1.7 s of traffic to `ovs-ctl restart`,
which costs a plain bridge nothing.

## The guest

`python3 -m audit.kernel` boots Debian's kernel in QEMU, with software emulation. The guest sees the machine's files through a layer in memory, so it runs the same Open vSwitch and the checkout's own agents. Three controllers run outside.
Two tenants each keep ping, a TCP connection and numbered datagrams going between two Linux hosts. One of them commits a new path and a new DSCP mark again and again. The last switch rewrites the mark if it is not its own version's, which shows a mix,
and each datagram names the version that was in force when it left. The hosts' interface counters show any lost packet, also one that TCP sent again.

The committing tenant's datagrams may be reordered, since their path changes. The neighbour's may not, but for the moments at which the cache is empty anyway. So that [no stall of the guest](../bugs/bystander-reordered.md) deletes cached flows, its daemon takes only a pass of 4 s for a slow one.

## Restarting Open vSwitch

The kernel forwards by its cached flows while the daemon is away, and the new daemon empties the cache when `flow-restore-wait` ends. `ovs-ctl` ends that as soon as the saved tables are back. But those come back [behind a closed latch](../bugs/saved-flows.md),
and the agent kept away until the wait had ended. So the cache was refilled with drops.

`hitless-restart-ovs` takes the same steps, and then changes the setting from `true` to `TRUE`. Open vSwitch reads both alike, and an agent takes the second as leave to mend. The command ends the wait once every latch and port is open.
One setting holds both facts, so no leave is left over for a later restart. The agent needs no new state: its reports wait for the revalidators anyway, and those start only afterwards.

An agent could make the distribution's own restart lossless, by changing the value before `ovs-ctl` removes the pair `flow-restore-wait=true`. That was not built. An agent that then died would leave every bridge of the machine without new flows.

Packets that no cached flow covers are still dropped while the daemon is away, and a commit makes all of its tenant's packets such. So the script commits nothing in that step. The restart is to the same version of Open vSwitch, since Debian 12 has only one.
The path through systemd has been run only against a stand-in for `systemctl`.

## Tracked connections

`--tracking` tries three mended bugs on this datapath, with Linux hosts on one leaf: [3-R2](../bugs/admitted-by-one-version.md), [3-N1](../bugs/copy-loops-in-the-tracker.md) and [3-N2](../bugs/connection-outlived-its-rule.md). CI doesn't run it, since a second guest would starve the first.
In its first run, none of 14,958 forbidden datagrams arrived through 40 flips, a machine with two places was reached from its own switch, and a connection was cut with its rule, also after a pickup from its server.

## Runs

All were on eight shared cores, at a load average of 70 to 190 on 32.

| run | outcome |
|---|---|
| 1 | No loss through 202 commits, the failover and the upgrades, but 1,278 datagrams were lost in the restart. In a chroot `systemctl` calls every unit active and ignores commands, so nothing had restarted, and the agents had mended a running switch. The command now looks for a running systemd, and the script checks that both daemons are new |
| 2 | A commit was refused after 120 s. The guest got too little CPU to finish twelve TLS handshakes, the controllers ended its silent streams, and it dialled again, for minutes |
| 3 | The same, with three switches in place of four and a quarter of the datagrams. It got 0.4 cores. QEMU now has a session of its own, and so its own share of the scheduler |
| 4 | The guest's kernel locked up in its first second. It now boots on one processor and starts the others afterwards |
| 5 | Passed: 214 commits, 58,465 packets, none lost, in 493 s |
| 6 | Passed, on four cores: 192 commits, 39,157 packets, none lost, in 323 s |
| 7 | Passed in the whole check: 207 commits, 38,800 packets, none lost, in 307 s |
| 8 | From 0.2.0, with `--from`. It was stopped for another test after the agents' upgrade and the failover, before any count was read. So the upgrade between two releases has no verdict here yet |

After run 2 the script was made to send refused commits again. A second reader objected that this would pass a false refusal, and any refusal fails the run again. Run 5 had none. The lighter traffic stayed.

Runs 2 and 3 show a weakness of the product that is not mended: an agent that is starved enough to miss its signs of life spends what CPU it has on new handshakes.
