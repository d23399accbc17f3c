# What became of the suspected losses, leaks and wrong answers
<!-- topic: Testing -->

They come from earlier entries of this journal, and from models that tested 0.3.0 and 0.4.0. Not every such lead has a row yet.

| suspicion | outcome |
|---|---|
| Ratis begins an election under another lock than it answers votes | mended: [3-T22](../bugs/two-writers-of-one-term.md). Shown in a test with real members, not on real processes |
| A controller that runs on another machine and returns within ten minutes is vouched for on its old disk | mended: [the lineages](../bugs/proof-outlived-a-move.md). Shown in a test with real members |
| Founders on old disks with old lists start without the newer voters | mended but for a case with no possible fix: [L10, 3-L1](../bugs/founders-start-alone.md) |
| A follower that stalls between its reply and reading its commit index vouches to a deposed leader for another leader's entry | not reproduced: only read. The reply now names no commit index once the term has moved on. It has no test |
| An append that takes a follower over 2 s to sync is never acknowledged | not reproduced in the ledger. But the API gave only 503s, which is mended: [journal](../bugs/slow-majority-counted-as-lost.md) |
| With syncs of 600 ms, the first commit after a leader's crash takes half a minute | 17 s on real processes: [one election, one new map and one commit](../bugs/slow-majority-counted-as-lost.md#a-failover-with-syncs-of-600-ms), each of several syncs. Nothing was lost or refused |
| Two crashes of all controllers in a row look like two histories, and nobody starts | not reproduced: four kills of all three under commits, three of them 0.3 to 1.2 s into the cold start. All 62 commits were there |
| A second process on a running controller's folder mends its files before it takes the lock | not reproduced on real processes: with the same settings it stops at the port that is in use, and with other ports at the lock, before it changes the ledger's folder |
| `AuditRecovery` copies nothing beside a dead controller, or no cancellations | mended: [3-D1](../bugs/audit-on-one-disk.md) |
| `ClusterHandler.member` answers 404 from a list that lags | not reproduced: by the code it catches up first |
| `force-start --accept-risk` without a majority stays armed | mended: [it lapses](../bugs/forced-start-stayed-armed.md). Shown in a test with real members |
| The store relies on something that RocksDB doesn't promise | not reproduced: `RocksStoreTest` and `PowerLossTest` find checkpoints whole and durable. Of RocksDB's source only the making of a checkpoint was read, not at the pinned version: it syncs the new folder and not its parent, which `SnapshotStore` does. Of Ratis 3.3.0 only elections, votes and the storing of terms were read |
| A kill between the cutting of a log and the next note voids a true proof | reproduced with real members and a note as that kill leaves it. It loses nothing, and is open as a case of [K38](../bugs/reboot-beside-a-dead-voter.md) |
| A controller is kept down by a full disk whose `live-N` it would itself delete | mended: [journal](../bugs/live-store-kept-a-start-down.md). Shown with a real member and a huge reserve |
| After a restore, an empty founder with `--join` left in its settings blocks a cold start | not reproduced on real processes: beside two founders that were filled from the backup, all three became ready |
| Empty voters whose lists lack the listener with the only copy found an empty cluster | mended unless their machines are new too: [the note of members](../bugs/founders-start-alone.md#where-only-the-data-folders-go-back). Shown in a test with real members |
| One disk of a wrong start erases newer ones after 32 terms or a purge; terms repeat when a clock is behind | mended: [journal](../bugs/wrong-start-outlived-its-log.md). The purge was shown with real members, and the clock only read |
| A lone voter with a zeroed sector and a damaged note serves without commits; stale bytes make a torn write look like damage | the first is mended: [journal](../bugs/damaged-note-of-a-lone-voter.md). The second was only read: it stops the start, and loses nothing |
| A failure between the two steps of a promotion leaves the newcomer no member | reproduced with real members, and harmless: [adding it again](promoting-a-member.md) makes it a voter, with its folder as it is |
| A restart behind a one-way cut shuts the leader out | reproduced with real members: one that restarts and can't dial the leader stays out, as behind a cut of both ways. The other two went on committing, and it caught up when the cut ended |
| A data folder has no cluster label for about a second; an early commit meets an unsynced name or a change of members | only read: the label is synced while the entry that names the cluster is applied, so a folder without one has applied no commit. `entryToOffer` makes no offer during a change of members. `PowerLossTest` and `ChangingMembersUnderFaultsTest` pass, but aim at neither moment |
| An administrator's change that got a 503 for want of a majority takes effect when the majority returns | mended: [withdrawal](../bugs/decided-in-time-lands-late.md) |
| A token whose revocation found no agent, and was never repeated, gets no receipt and comes back with a restore | mended: [receipts](../bugs/receipts-of-revocations.md) |
| Under an operator's hold on old disks, an admin token whose revocation was lost can end the hold | mended while no agent is heard: [receipts](../bugs/receipts-of-revocations.md). Otherwise it is K11 |
| A controller that is loading, or is cut off from the ledger, vouches for a revoked one | mended for one that is cut off or lags: [K12](../bugs/second-controller-vouches.md#controllers-that-lag). One that loads takes no agent's stream, but [signs on the others' word](../bugs/countersigning-while-loading.md), which is open as a case of K12 |
| Two lagging controllers make an agent forget a certificate's second revocation | shown with a real agent and stand-ins for the controllers, and mended: [K12](../bugs/second-controller-vouches.md#controllers-that-lag) |
| An agent with an emptied disk counts as a witness of revocations | reproduced on real processes, and mended from level 9: [K11](../bugs/receipts-of-revocations.md#an-emptied-disk-counted-as-a-witness) |
| Removing a switch that was heard makes tokens wait again | shown in a core, and mended: [journal](../bugs/receipts-of-revocations.md#an-emptied-disk-counted-as-a-witness) |
| The asking for older receipts ends early, and tokens are let in | not reproduced on real processes, with 900 revocations and four starts. By the code it does if an agent takes over 2 s for a page, which is a case of K11 |
| Releasing switches after a start from old disks lets the cluster run below their format level | shown in the cores, and mended with the guards that it lifted: [3-T55](../bugs/release-lifted-a-guard.md) |
| A renamed partial snapshot is restored as an earlier state | reproduced with a real member's snapshot, and open as [3-T94](../bugs/partial-backup.md) |
| An administrator's late call is carried out again after 64 MiB of other calls | so by design: `AdminCallOutcomesTest` shows the oldest outcome forgotten, and the manual states that bound. A call with `Hitless-Deadline` is not begun after it. Not run on real processes |
| `cluster upgrade` misses an alarm of the controller that it has just upgraded | mended: [journal](../bugs/upgrade-missed-an-alarm.md) |
| `backup --to` stays with a controller that lacks room or dies | mended: [3-T56](../bugs/backup-stayed-with-one-controller.md). So is one whose disk hangs (3-T93), shown on real processes |
| A killed `backup --to` leaves drafts that `--keep` never deletes | reproduced on real processes, and mended: [3-T96](../bugs/backups-delete-each-other.md) |
| An old clean stop vouches for a member that has since lost its disk | not reproduced with real members: a clean stop no longer vouches for anything (`CleanStopTest`) |
| A fabric with some 300,000 other links stops each controller that is asked | only read: [a patch of over 56 MiB is refused](../bugs/record-over-the-limit.md) |
| `apply --request-id`, repeated across the raise, is sent as another change | shown against a stand-in for the raise to level 6, and mended: [3-T85](../bugs/repeat-across-the-raise.md). On real processes, repeats across the raise to level 9 made no version |
| Hosts that an undo of `adopt` has cut off leak into another tenant by the old flows | mended: [3-T77](../bugs/undo-forgot-new-attachments.md). No IP leaked, but ARP replies and other protocols could. `NORMAL` is not checked |
| After an automatic rollback, `status TENANT ID` calls the undone version in force | mended, [journal](../bugs/replaced-version-in-force.md) |
| A commit's record that is delayed lands after `cluster hold` was answered | shown in a core only, and mended from level 8, [journal](../bugs/commit-landed-under-a-hold.md) |
| A rollback that brings back a `towards` rule is declined while its dead target has no route | shown in the agent's core only, and mended, [journal](../bugs/rollback-waited-for-a-route.md) |
| A drain looks only at shortest routes, and overlooks a leaf that sends by a detour | mended (3-T27), [journal](../bugs/drain-overlooked-detours.md) |
| A spine with a dead agent that restarts blank draws traffic | mended, [journal](../bugs/blank-spine-draws-traffic.md) |
| The automatic rollback of a deleted tenant's re-creation leaves it listed | mended, with the rollback to a deleted version; `RollbackTest.aDeletedTenantThatComesBackUnconfirmedIsDeletedAgain` |
| The automatic rollback of an empty tenant's deletion leaves it deleted | shown in a core, and mended from level 9: [3-T61](../bugs/empty-tenant-stayed-deleted.md) |
| A commit that was sent before one with a confirm window, and waited for a switch, confirms it | shown in a core, and mended from level 9: [3-T60](../bugs/earlier-commit-confirmed.md) |
| A rollback never gives up for a silent switch, though the manual says five minutes | only read: the manual now says that it waits however long that takes |
| A switch that reboots in the middle of a change of routes keeps only the later rounds | only read: a new plan begins the rounds again within 50 ms of giving the switch up, and its return is looked for every 100 ms |
| Removing a tenant's last working path is accepted, and a commit towards a switch whose links never worked holds up its tenant | only read: `obstacleOfWorkingPaths` and `stopForClosedEnds` have mended them |
| A sweep drains only the shortest routes, so a frame on a detour can outlast its version | shown in a core, and mended for failures that an agent reports: [3-T68](../bugs/detour-outlasted-its-version.md) |
| An owner that dies just after finding a switch wrong lets the next say `IN_FORCE` | shown in a core, and mended but for two corners: [K9](../bugs/wrong-switch-forgotten.md) |
| A commit is in force though old rules lead to a silent switch's closed port | only read: it is, and that is true. The path was cut before the commit, and no packet meets another version |
| An eviction that is meant only to give up pins closes the switch's links for all tenants | only read: it does if the switch is in some tenant's way, as the manual and the command's answer say. `FailedCommitTest` shows that no other does |
| A commit that is already waiting races the closing of an evicted switch's links | not reproduced in a core: it waited for the paused neighbour (`FailedCommitTest`) |
| A change of 56 to 64 MiB with a window, made by an old owner, has a rollback that a new one calls invalid | only read: an automatic rollback may take 63 MiB. One of 63 to 64 MiB, which only 0.3.0 took, is given up with an alarm |
| `hitless queue` lacks a commit that is between two owners | only read: it does, as the manual says. Cancelling finds such a commit (`CancelTest`) |
| An ICMP error about a connection whose rule is gone passes while another tracked rule joins the same endpoints | reproduced, and open: [3-T24](../bugs/icmp-error-outlives-its-rule.md) |
| A move within one switch, or the later fragments of denied datagrams, leave lone fragments and get the tenant banned | mended: [3-T26](../bugs/own-leftovers-banned-a-tenant.md). Those of denied datagrams can still fill the receiving host's own store |
| A TCP fragment at offset 1 overwrites the flags, so that an opening passes `replies: stateless` | not reproduced: ten forged pairs of fragments, overlapping or with a first one of 8 bytes, brought a Linux host no segment in user space, while an honest pair did. Linux discards overlaps itself, and no other system was tried |
| While Open vSwitch has lost the fragment mode `nx-match`, a first fragment of ICMP gets the verdict of an echo reply | reproduced, and open as a case of K9: after a foreign `set-frags`, 4 of 50 denied pings arrived before the agent had set the mode again. No entry can tell them from an echo reply's |
| Tracked datagrams of IPv6, or of over 32 fragments, are lost across a link | mended: [3-N7](../bugs/tracker-loses-fragments.md). 20 of 20 echoes of 65,000 bytes passed in each version, on one switch and across a spine |
| 3-N1 to 3-N4 show on the kernel datapath | not reproduced for 3-N1, 3-N2 and 3-R2, [with Linux hosts in the guest](kernel-guest.md#tracked-connections). Nor for 3-N4 across two of its switches: 20 of 20 requests of UDP were answered, and TCP that was picked up from its server outlasted the other direction's rule |
| A client with a second place on its server's switch loses all UDP replies when tracking is turned on | reproduced on real processes, and open as a case of 3-N2: under a rule with no port, 4 of 5 exchanges whose server spoke first got no more replies. Under one that names it, each lost one |
| The kernel's tracker takes up no SCTP from a DATA chunk, and no TCP with `nf_conntrack_tcp_loose=0` | reproduced in the guest, and open as [3-T80](../bugs/kernel-learns-no-connection.md) |
| Eight tenants at their limit of connections fill Linux's default table | mended: [3-T75](../bugs/tenants-filled-linuxs-table.md) |
| A write of thousands of attachments' addresses is one bundle, and stops user-space forwarding | shown in the agent's core, and open as a case of [S3](../bugs/large-bundles.md#what-is-left) |
| A refill sets the opener's bit in a series from before the raise | reproduced on real processes, and mended from level 9: [3-T104](../bugs/refill-named-openers-too-early.md) |
| The purge of an old user-space datapath aborts a daemon that also has kernel bridges | not reproduced: 150 purges of the guest's kernel datapath under one flooding flow aborted nothing. It had no user-space bridge, and [an earlier study](no-purge.md) saw aborts. `upcall/enable-megaflows`, which stops the threads first, lost 285 of 56,047 packets, and is not used |
| A port can't be closed to a stranger when table 6 has reached its `flow_limit` | mended, [3-T39](../bugs/full-table-kept-a-port-open.md) |
| A port's next machine stays dark if the agent restarts between adding its attachment and removing the old one | mended, [3-T40](../bugs/restart-forgot-a-newcomer.md) |
| Only its number identifies a link's interface, so a host that gets that number while the agent is down is served as the link | mended from the next agent's start on, [3-E1](../bugs/cable-moved-unseen.md); open until then |
| A cable that is moved to a host while its agent is down stays open for good | mended from the next agent's start on, [3-E1](../bugs/cable-moved-unseen.md); open until then |
| A switch that was truly off at its removal is refilled by its running agent when it is powered on | mended, [K33](../bugs/removed-switch-forwards.md#a-switch-that-comes-back) |
| A rollback by hand gets the interface of a tenant that has used the port since | mended, [3-T23](../bugs/restore-served-a-stranger.md) |
| After Open vSwitch's database is lost, an agent that has heard no controller binds ports by number | not reproduced: a real Open vSwitch was restarted with its bindings erased under such an agent, and the port stayed closed (`BoundPortsTest`). Not tried with saved flows |
| An interface that asks for a number which a serving one has left is served while the agent is down | reproduced on a real Open vSwitch, and open as [3-T21](numbers-in-service-are-pinned.md) |
| Deleting a serving interface and adding another in one transaction leaks a few packets through cached flows | not reached; seen earlier with no agent, and named under 3-T21 |
| A rollback binds to a last interface that is gone, so a replacement with `ofport_request` stays dark | so it does on real processes, as the manual says: asking for the number is no proof of whose it is. `status` names the port and the command, which mended it |
| An agent that dies during the wait for guards leaves a rebooted switch closed until the next agent | reproduced on real processes, as the fault model allows for a reboot: 0 of 5 packets passed with no agent. The next one opened it in 1 s, and in 2.2 s with every controller dead |
| A paused agent writes older rules over saved flows after a successor with another data folder | reproduced on a real Open vSwitch with blank tables, and mended there: [3-T15](../bugs/running-agent-leaves-switch-dark.md#a-successor-that-left-no-trace). Open on the built-in switch |
| A successor looks only once for a dead predecessor | mended: [it looks every second](../bugs/dead-agent-waited-its-turn.md). Shown with real agents in one process |
| Hidden in-band flows, or a mirror with an `output_port`, carry packets past the rules | the mirror is mended: [3-T76](../bugs/mirror-into-a-vlan.md). On real processes hidden flows appeared only if another program turned in-band control on while the agent was down, and the next agent removed them. That is a case of K9 |
| A neighbour with a silent agent keeps its link to a removed switch open | no harm reproduced, on real processes: the link does stay open, but 0 of 10 packets of the collected version arrived, and the next version was not called in force until that agent was back |
| A survey's cables, `Neighbour`, `Drain` and `Admit` are taken before the fence | no harm reproduced, in the agent's core: they are, but none writes an entry (`CablingChecksTest`) |
| During an adoption, the agent's router advertisements reach tenants that are still on the old flows | mended, shown by a trace on Open vSwitch: [journal](../bugs/back-cut-ipv6.md) |
| `adopt back` leaves steering on an edge that the tenant has left | reproduced on real processes, and mended: [3-T86](../bugs/back-left-a-former-edge.md) |
| A file whose dry run ends as unknown may be invalid, and its folder is applied | mended: [3-T84](../bugs/unchecked-file-in-a-folder.md) |
| A change in JSON whose `source` is the last file counts as compiled | reproduced on real processes, and mended: [3-T87](../bugs/source-passed-for-compiled.md). Open for a new file |
| A tenant's first file is not checked against its blocks | shown in a test, and mended: [3-T89](../bugs/first-file-around-a-block.md) |
| An adoption ignores the old bridge's fragment mode | shown by a trace on Open vSwitch, and open as [3-T70](../bugs/adoption-misread-first-fragments.md#fragments-that-pass-a-denied-port) |
| A file whose dry run ends in a conflict may be invalid too, and its folder is applied | mended, [3-T34](../bugs/invalid-file-behind-a-conflict.md), and for one that is too large, [3-T73](../bugs/invalid-file-behind-a-full-table.md) |
| A tenant whose first commit is aborted stays charged to its token | mended, [3-T37](../bugs/refused-tenant-kept-its-place.md) |
| `plan --exit-code` gives 3 and not 8 for a change in JSON beside the file | only read: it does, since applying would be refused. The manual now says so |
| An outdated fabric file changes a `datapathId` or a capacity without `--yes` | only read: it does. The manual asks for `--yes` only to remove something or end a drain |
| The Java client loses or misreports outcomes under overload | not reproduced: about 31,000 commits in two runs, one with nine kills, stops and pauses |
| Explicit paths move back at the next `apply` after an undrain or a repair; `rollback` returns to a dead link with no warning | shown on real processes. The first is open as [3-T97](../bugs/explicit-paths-moved-back.md), and the second mended from level 9: [3-T98](../bugs/rollback-on-other-paths.md) |
| A drained switch that is an unused leaf's only path is called safe to unplug | shown on real processes while nothing uses the underlay. Files no longer put a new tenant behind it: [3-T99](../bugs/new-tenant-behind-a-drain.md) |
| A newcomer's empty row takes the room that is kept for rollbacks | shown in a core, and mended from level 9: [3-T90](../bugs/empty-row-took-kept-room.md) |
| A guard that a restore widens by a tenant's other number overfills a table | not reproduced on real processes: guards of 54 entries on a capacity of 42 were all in force, and a new tenant committed. The table has room for all guards beyond its capacity |
| A lagging controller's survey lifts a guard at an agent that has just restarted | only read: a controller makes its copy of the ledger current before its first order on a new stream |
| A restore drains too little for a lost policy that crosses one link twice; a link with queues by DSCP lets the draining frame overtake packets | not reached |
| A rebooted switch with a full table holds no packets back for the guards | shown in the agent's core, and mended: [3-T91](../bugs/full-switch-waited-for-no-guard.md) |
| A rollback by hand is wrongly refused after a port was bound anew | mended where the interface is the same: [3-T92](../bugs/renamed-interface-taken-for-another.md). Otherwise the manual says so |
| An upgrade's restart erases the alarm that a tenant could not be rolled back | real by reading, and mended from level 9: [3-T62](../bugs/restart-erased-a-failed-rollback.md) |
| A restore compares guards' revisions across histories; with one controller it gives a lost guard its whole length again | the first is mended: [3-T65](../bugs/expiry-hid-a-lost-guard.md). The second is so by design: [one clock must not cut a guard short](../bugs/restore-shifted-a-guards-end.md) |
| `cluster upgrade --all --resume` leaves out an agent whose switch has restarted | shown against a stand-in, and mended: [3-T57](../bugs/resume-skipped-an-agent.md) |
