# What the tests take for granted

A test finds only faults that it can make. This page lists what the lab and [the simulation](../../docs/testing.md) once assumed or still assume, and what
happened when each assumption was broken on a running cluster.

## Eight that the simulation now breaks

Names in capitals are in its `Fault` and `Finale`, and the bugs are in `testing/simulation/planted`.

| assumed | broken by | a planted bug that is caught |
|---|---|---|
| A switch is the one that its agent names | `WRONG_BRIDGE`, `TWIN_SWITCH`, `REPLACE_SWITCH` | `identity-datapath-not-compared` |
| The ledger is never behind the switches | `OLD_DISKS`, `FORCED_START` | `mark-not-looked-up` |
| One agent's word is enough to stop everything | `STRAY_EPOCH` | `one-agent-holds-the-cluster` |
| A tenant's number and versions are never used twice | `RESTORE_BACKUP`, `OLD_DISKS` | `restore-reuses-tenant-numbers`, `old-disks-reuse-tenant-numbers`, `restore-reuses-versions` |
| Nobody chooses a digest | Tenants that forge rules (`Forgery`) | `digest-without-a-key` |
| Every controller's clock is right | `WRONG_CLOCK` | `clock-believed-without-a-majority` |
| Only the agent writes to its switch | `CORRUPT_RULE`, `FLUSH_TABLES`, `RESTART_WITH_SAVED_FLOWS` | `drift-monitor-ignored` |
| A link leads where the fabric says | `RETIRE_SWITCH`, and a switch that is silent in `RESTORE_BACKUP`. No fault moves a cable | `link-open-before-reconciled` |

## Others, tried on a running cluster

A row with a link has its figures in the journal. Each of the rest was tried by hand, with no load, on three controllers and three built-in
switches of a shared machine, unless it names Open vSwitch.

| assumed | tried | what happened |
|---|---|---|
| A controller has its own cluster's folder | c3 started with another cluster's, whose term was higher | **It was elected, and both others stopped.** [Now](../decisions/folder-labels.md) it waits at the gate, and they go on |
| It has its own folder | c2 and c3 restarted with each other's | Both joined, and commits went on, also after swapping back |
| One controller has each name | A second c3 at another address, with a copy of the folder and with an empty one | It never became ready. All 60 commits came into force, and the epoch stayed. No alarm names it |
| A removed controller is gone | It was woken after another had taken its name | It cost the new one its shards. [Mended](../decisions/adding-a-member.md#what-we-had-missed) |
| Names resolve | One of an agent's three controllers; c1's in the flags of a restarted c3 | The agent reached all three all the same. c3 waited at the gate and logged the name, and the others took commits |
| A controller runs while a token is revoked | It was stopped by a signal, and woke to 20 calls with that token | All were answered 503, and nothing was committed |
| Certificates are valid | An agent's expired while its streams were open | Its connections are ended, the log says why it is refused, and a valid file is taken up without a restart. An alarm and an alert warn 30 days before |
| What is written is on disk | The power was cut under real processes | Commits, votes, a backup and an agent's epoch were [lost](../decisions/power-loss.md), and a [torn entry](../decisions/torn-log.md) stopped a start. Mended |
| An agent's disk has room | It was filled while the agent ran, and then the epoch rose | Commits went on. This was a `tmpfs`, which overwrites in place |
| An agent's disk takes writes | It started on a read-only one | It exited with 1 and named the file. The switch forwarded on, and commits that needed it were refused |
| An agent hears its switch | Their connection was silent for 13 s | Packets passed. Commits that needed the switch timed out, and it was shown as unreachable. Others went on. It now counts as [silent](../../docs/fabric.md#a-switch-that-hangs) everywhere |
| A table holds what the fabric says | Open vSwitch with 50 entries in place of 2,000, and a commit of 203 rules | `TABLE_FULL`, and the old version stayed in force. A restarted agent printed the cure. The built-in switch's limit is simply set by its agent |
| Some controller runs when a switch reboots | All three were dead | An agent that lived on refilled it. One that restarted too could not, and packets were dropped until the controllers were back |
| Switches reboot one at a time, with all else well | Twice in a row, in an upgrade, and with controllers dead or paused | [None was turned away](../decisions/switch-identity.md#what-admission-costs-a-reboot) for good. One trial of six failed a check, for an unknown reason |
| Hosts don't forge the tag of a link | 520 frames with tenant numbers and versions in their addresses, also on Open vSwitch | Those without a VLAN tag were dropped. The others went as their VLAN's tenant's |
| Frames are plain | Two VLAN tags, IP options, and a time to live of 0 or 1, also on Open vSwitch | Those with two tags or no time left were dropped. Options passed an allow, and not a deny of their port |
| Datagrams are whole | A TCP segment in two fragments | It passed a deny. [Mended](../decisions/fragments.md) |
| Values are small | A tenant's name of 63 characters, VLAN 4094 and priority 60,000, also on Open vSwitch; port 65,000 | Packets were delivered. One more of each was refused as `INVALID` |
| Callers are polite | Floods of connections, open calls and reads | They stopped a controller. Now [the largest holder gives way](../decisions/budgets-at-the-edge.md) |
| The lab's hosts share a clock | Two of them 300 ms wrong, on 14 machines | The lab now [measures each](../decisions/observing-many-hosts.md), and blamed no rule or probe for it |
| Cables are where the fabric says | The fabric had a spine's two ports swapped | **The commit was answered `IN_FORCE`, the packet did not arrive, and there was no alarm.** [Now](../bugs/proving-links.md) the links are closed, and an alarm names them |

## What is still taken for granted

- **A link that doesn't answer is cut.** If it leads to a host instead, there is [an alarm](../../docs/fabric.md#which-cable-is-which), but that host's frames are believed.
- **No clone starts while its original and all its neighbours are silent.** A blank one with the same datapath id [looks like a reboot](../../docs/fabric.md), and commits are confirmed that no packet sees.
- **Some switch that saw lost commits is heard.** If [all are silent](../bugs/numbers-used-twice.md#what-is-left) after a start from old disks, commits go on and may use their versions again.
- **A token with a pattern is used with care.** It can make tenants without bound.
- **A switch is taken to be right until there is a sign that it isn't.** A commit that doesn't change it can be in force after a foreign write that [no agent has reported yet](../bugs/switches-in-doubt.md).
- **One of a machine's two clocks runs while it sleeps.** If both stand still, a revoked token may work there for [up to a second](../bugs/unlabelled-and-suspended.md) after it wakes.
