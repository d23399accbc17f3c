# The journal

`decisions/` has one entry for each key decision: the problem, the options with their numbers, and the wrong guesses.
`bugs/` tells how each bug was found and mended, and `runs/` records tests and measurements. An entry tells how
things stood when it was written; [ARCHITECTURE.md](../ARCHITECTURE.md) tells how they are. A name such as `8ad9ec9` is
a commit of this repository. Begin with [two-phase versioned updates](decisions/versioned-updates.md) and [the fenced handover](decisions/fenced-handover.md).

<!-- scripts/journal-index writes the rest. -->

## The protocol

- [A version goes on shared evidence or after 12 s, and evidence is gathered only on demand (K10)](decisions/collection-on-demand.md)
- [Links stay closed until their far end is reconciled](decisions/distrusted-links.md)
- [When an old version may go: a grace period, or barriers](decisions/draining.md)
- [A failed commit leaves nothing in the way](decisions/failed-commits.md)
- [Handover that is fenced by an epoch, and reconciles](decisions/fenced-handover.md)
- [Five known issues move to the fault model](decisions/five-bugs-without-a-fix.md)
- [Who raises the format level](decisions/format-levels.md)
- [A new owner counts the grace period from the flip](decisions/grace-across-owners.md)
- [What a new owner says is in force](decisions/in-force-after-a-takeover.md)
- [Digests have a key](decisions/keyed-digests.md)
- [The ledger counts rules by their target, and refuses to take a last path](decisions/last-path.md)
- [A release runs at the last release's format level, and at its own](decisions/lowest-format-level.md)
- [Hung switches, and cuts that leave another path](decisions/partial-cuts.md)
- [A restore skips ahead, and is a versioned change](decisions/restore.md)
- [The rollout reads as the protocol](decisions/rollout-as-steps.md)
- [Room and attachments are settled in the ledger](decisions/room-in-the-ledger.md)
- [The grace period stretches when a switch is slow](decisions/stretching-the-grace.md)
- [The owner of the routes drains them for all waiting versions, and only between their switches](decisions/sweeping-the-underlay.md)
- [A takeover compares digests, and reads nothing back](decisions/takeover.md)
- [The way back of an edit in a confirm window](decisions/the-way-back.md)
- [Two-phase versioned updates](decisions/versioned-updates.md)
- [A busy tenant's commits share waves](decisions/waves.md)
- [A write names slices by digest](decisions/writes-by-digest.md)

## The ledger

- [A commit's audit entry is the record that decides it (K28)](decisions/audit-in-the-records.md)
- [Applying a record counts only what it changes](decisions/cheaper-applying.md)
- [A clean stop leaves its proof with a witness](decisions/clean-stop.md)
- [A follower commits without waiting for the leader to say so](decisions/early-commits.md)
- [After a cold start, a tenant waits for one of its edges (K2)](decisions/edges-as-witnesses.md)
- [Election time-outs](decisions/election-time-outs.md)
- [A follower committed a deposed leader's first entry](decisions/first-entry-committed.md)
- [A data folder names its cluster](decisions/folder-labels.md)
- [Format level 6: named features, a seal that shows the level, and no commits at level 4](decisions/format-level-6.md)
- [A cluster is founded only by `hitless cluster init`](decisions/founding.md)
- [A tenant's history is bounded in bytes](decisions/history-in-bytes.md)
- [How a ledger learns that it has gone back in time](decisions/ledger-marks.md)
- [The log's appends travel on lasting streams](decisions/log-on-streams.md)
- [A restart on the same machine shows that its disk is current](decisions/promises-in-memory.md)
- [A promotion could stop the ledger for good](decisions/promoting-a-member.md)
- [One switch is quarantined, and several hold the cluster](decisions/quarantine.md)
- [Any agent can show that the controllers' disks are old](decisions/recent-marks.md)
- [A restore is one record, and asks which links are open (U9)](decisions/restore-in-one-record.md)
- [A request id belongs to one change](decisions/reused-request-ids.md)
- [How records get into the log](decisions/shared-log-entries.md)
- [A controller whose rounds are slow gives up its shards](decisions/slow-rounds.md)
- [Trimming within an hour](decisions/soak-and-retention.md)
- [A spare takes the place of a dead voter](decisions/spare-controller.md)
- [Three voters and a spare survive what three voters do](decisions/spare-without-weakness.md)
- [The start gate](decisions/start-gate.md)
- [A start reads sums, and no policy](decisions/sums-in-the-store.md)
- [Five controllers on three sites](decisions/three-sites.md)
- [No one clock decides](decisions/time.md)
- [A start that most voters can't prove is held until the switches vouch for it (L10, 3-L1, K2, K11)](decisions/unproven-starts.md)
- [A version's number can repeat after old disks, so a version has a tag (K2)](decisions/version-tags.md)
- [A member that has the log votes, and can be elected, while it loads](decisions/voting-while-loading.md)

## Speed

- [A controller's heap stays nearer to what it holds](decisions/a-controllers-memory.md)
- [A controller's return](decisions/a-controllers-return.md)
- [A new agent's first writes](decisions/a-new-agents-first-writes.md)
- [The agent speaks gRPC without gRPC's client](decisions/a-thin-grpc-client.md)
- [A wide commit, step by step](decisions/a-wide-commit-step-by-step.md)
- [Checking ambiguity by splitting on bits](decisions/ambiguity.md)
- [An append waits for one sync and a half, however many controllers write](decisions/appends-under-load.md)
- [Garbage collectors and large pages](decisions/collectors-and-pages.md)
- [What taking nothing on trust costs](decisions/cost-of-checking.md)
- [What limits `peak`, and what was taken off the deciding thread](decisions/deciding-thread.md)
- [Edits are compiled while the wave before them is on its way](decisions/edits-ahead.md)
- [Which flips a commit waits for](decisions/fewer-flips.md)
- [The agents of a process share their wake-ups](decisions/fewer-wake-ups.md)
- [Controllers use G1 and large pages](decisions/g1-for-controllers.md)
- [A new owner takes up its tenants in turn](decisions/inherited-tenants.md)
- [Letting a backlog out at once](decisions/letting-a-backlog-out.md)
- [New calls wait apart from the work under way](decisions/new-calls-wait-apart.md)
- [One ledger write on a commit's path, against two](decisions/one-ledger-write.md)
- [All compiles share one table of the unusable links](decisions/one-table-of-links.md)
- [Messages cost more than flow entries do](decisions/one-thread-for-an-agent.md)
- [A wide commit's writes leave first, and its rules arrive packed](decisions/packed-commits.md)
- [Where a start's time went](decisions/quick-starts.md)
- [A commit's tenant is read before the deciding thread needs it](decisions/reading-ahead.md)
- [Refilling in a window, tenant after tenant](decisions/refill-in-a-window.md)
- [A restarted controller rehearses while the others can spare it](decisions/rehearsing-while-spared.md)
- [Shards are spread over all controllers](decisions/shard-placement.md)
- [A controller's share of the shards follows its pace](decisions/shares-follow-the-pace.md)
- [Short time slices from Linux gained nothing](decisions/short-time-slices.md)
- [The size of a live slice is worked out from the edits between its versions](decisions/slice-sizes-from-edits.md)
- [Every process starts from a cache of its classes](decisions/start-up-caches.md)
- [Who writes to RocksDB, and how often it compacts](decisions/store-writes.md)
- [After a handover the switches are surveyed in turn](decisions/surveys-after-a-handover.md)
- [Ten times the fabric](decisions/ten-times-the-fabric.md)
- [A controller's threads keep their usual priority](decisions/thread-priorities.md)
- [The timeline of a wide commit, and the serial work that was taken out](decisions/timeline-of-a-wide-commit.md)
- [An attachment that is given up is freed at once](decisions/vacant-attachments.md)
- [A fresh JVM rehearses before it serves](decisions/warm-up.md)
- [What a failover costs](decisions/what-a-failover-costs.md)
- [Where a commit spends its time](decisions/where-a-commit-spends-its-time.md)
- [Wide waves take turns](decisions/wide-waves.md)
- [Long work leaves the deciding thread](decisions/workers.md)
- [Writes that nobody waits for leave with the next one](decisions/writes-that-wait.md)

## Overload and recovery

- [Letting in what can be done promptly](decisions/admitting-by-delay.md)
- [Budgets at the edge: the largest holder makes way](decisions/budgets-at-the-edge.md)
- [A busy controller keeps its shards, and a silent leader goes sooner](decisions/busy-is-not-stuck.md)
- [Cancelling a commit](decisions/cancelling.md)
- [Leaving a silent controller](decisions/client-hedging.md)
- [What stands between the network and the deciding thread](decisions/controller-ports.md)
- [One fair queue](decisions/fair-queue.md)
- [One judge of health](decisions/judge-of-health.md)
- [Committing without an edge that lags](decisions/lagging-edges.md)
- [Overload, measured](decisions/overload-measured.md)
- [How often an agent dials a controller that is away](decisions/redialling.md)
- [Refilling many empty tables](decisions/refilling-tables.md)
- [Repeating a commit by its id, and hedging without running dry](decisions/repeating-by-id.md)
- [Three kinds of repeat still grew when the cluster was late](decisions/repeats-that-grew-with-lateness.md)
- [What happens when the machine is starved](decisions/starved-machine.md)
- [Saying where a commit's time went](decisions/where-the-time-went.md)
- [Commits with confirm windows share waves](decisions/windows-share-waves.md)

## Agents and switches

- [One tenant's missing interfaces kept the others' from being reported (AC4)](bugs/missing-interfaces-hid-others.md)
- [The agent's purge could abort an Open vSwitch that also has kernel bridges (11-N22)](bugs/purge-beside-a-kernel-bridge.md)
- [The gap in an agent upgrade](decisions/agent-upgrade-gap.md)
- [Why agents' upgrades refused commits](decisions/agent-upgrade-refusals.md)
- [ARP and DHCP end at the edge, in the tenant's own entries](decisions/arp-and-dhcp.md)
- [ARP is answered while Open vSwitch restarts](decisions/arp-through-a-restart.md)
- [A switch that returns blank has its links opened before its refill](decisions/blank-returns.md)
- [A link that comes back is avoided until the far agent says that it has routes](decisions/blank-spine-drew-traffic.md)
- [Commits wait while Open vSwitch restarts under them](decisions/commits-wait-for-a-restart.md)
- [Replies are tracked, and the tracker is not trusted with fragments](decisions/connection-tracking.md)
- [An edge forgets an address's connections when it flips to the address's new holder](decisions/connections-of-a-new-holder.md)
- [An edit of the fabric costs what it changes](decisions/fabric-patches.md)
- [Open vSwitch's flow cache lags behind a bundle](decisions/flow-cache-lag.md)
- [Laying slices out as flows, so that the tables are the agent's memory](decisions/flow-layout.md)
- [Learning of foreign writes](decisions/foreign-writes.md)
- [One tenant's lone fragments no longer fill the tracker's store](decisions/fragment-floods.md)
- [Hubs](decisions/hubs.md)
- [A binding by name also names the interface's row](decisions/interface-origins.md)
- [IPv6 uses the same rules, tables and compiler as IPv4](decisions/ipv6.md)
- [A dark switch is isolated without a person](decisions/isolation.md)
- [The agent finds the hosts of an endpoint that names no `mac`](decisions/learning-macs.md)
- [A link carries packets only while its far port echoes (3-E1, 3-T59)](decisions/link-leases.md)
- [Links report their carrier and BFD state on the message that they already have](decisions/link-state.md)
- [A link is closed until it has answered, and the ledger need not know (K4, K5)](decisions/links-start-closed.md)
- [The agent mends drift by itself](decisions/mending-by-the-agent.md)
- [The ledger names the tenures that a switch has missed](decisions/missed-tenures.md)
- [Waiting for Open vSwitch's flow cache, instead of purging it](decisions/no-purge.md)
- [Numbers in service are pinned](decisions/numbers-in-service-are-pinned.md)
- [One plan of tables, tag bits, registers and groups](decisions/pipeline-plan.md)
- [A port is bound to its interface](decisions/ports-are-bound-to-interfaces.md)
- [A change of links repeats a search only where it finds something else](decisions/replanning-routes.md)
- [Routes hash 20 bits of a connection, so that connections share cached flows](decisions/sampling-connections.md)
- [Security groups are stages of the rule table, not conjunctive matches](decisions/stages.md)
- [An edit of the fabric is news only for the switches that it concerns](decisions/surveys-by-switch.md)
- [Telling a switch from a wrong bridge, a spare and a clone](decisions/switch-identity.md)
- [One view says how a switch stands](decisions/switch-state.md)
- [How the built-in switch stores 50 million entries](decisions/switch-tables.md)
- [Which thread forwards a frame](decisions/switch-threads.md)
- [An agent hands its tables to its successor](decisions/tables-handed-over.md)
- [The underlay is made of flow entries, and changes outwards from each target](decisions/underlay.md)
- [Rules get a second section, and a range is split before it reaches a switch](decisions/wide-rules.md)

## For operators

- [The Java client missed a new authority, and never delivered over a slow link (AC7, AC9)](bugs/client-shut-out-and-too-hasty.md)
- [An older command saved a plan whose rules had lost match fields (Y16)](bugs/older-command-saved-a-laxer-plan.md)
- [Checking a newcomer's addresses, and letting a name move](decisions/adding-a-member.md)
- [Tenants are steered over from another controller, once their verdicts agree](decisions/adoption.md)
- [Backups that leave the host](decisions/backups-off-the-host.md)
- [A block belongs to the addresses that it has stopped](decisions/blocks-belong-to-addresses.md)
- [The upgrade command stores nothing on disk](decisions/cluster-upgrade.md)
- [The tenant's owner compiles network files, on a worker](decisions/compiling-in-the-controller.md)
- [Debian packages that don't pull the files from under a process](decisions/debian-packages.md)
- [An edit compiles a sample, and stores a splice](decisions/edits.md)
- [Following our own documents](decisions/first-install.md)
- [What an IP fragment means to a rule](decisions/fragments.md)
- [Guards are fixtures, and surveys carry them](decisions/guards.md)
- [A release runs at the last release's level and at its own](decisions/lowest-level-12.md)
- [Many tenants from one command, and deleting one](decisions/many-tenants.md)
- [A moving machine gets its packets at both places](decisions/moving-machines.md)
- [Compiling networks so that a small edit is a small change](decisions/network-compiler.md)
- [The Neutron driver compares, and remembers nothing](decisions/neutron-driver.md)
- [A call to Neutron stops older commits, and compares a sample](decisions/neutron-fence-and-sample.md)
- [The Neutron driver records deletions, and shows failures as a status](decisions/neutron-records-and-status.md)
- [A peering is two attachments that name each other](decisions/peering.md)
- [When a revocation holds](decisions/revoking-tokens.md)
- [The manual is short, and the runs are in the journal](decisions/short-manual.md)
- [Whose an item is, and whether the rules are the file's](decisions/whose-an-item-is.md)

## Security

- [The Java client held on to the wrong connections (TC1, TC5)](bugs/client-kept-its-connections.md)
- [Whoever got a deleted tenant's name inherited its peers (11-N17)](bugs/inherited-peers.md)
- [A stolen controller was obeyed alone, and had the true ones refused (K12, 11-N20)](bugs/lone-thief.md)
- [Three places showed what was not the reader's (AC5, AC6, WP2)](bugs/shown-to-the-wrong-reader.md)
- [A token took another tenant's machine (11-N16)](bugs/token-took-anothers-machine.md)
- [A tenant took a VLAN at another tenant's interface (AC1, AC2, PK1, RC5)](bugs/vlan-at-anothers-interface.md)
- [Clients ask the other controllers whether one is revoked](decisions/clients-ask-about-certificates.md)
- [What a token gets that names no ports](decisions/default-token.md)

## Testing

- [A newcomer can follow a commit, but a match field takes nine files](decisions/a-first-reading.md)
- [The check runs its stages side by side](decisions/check-side-by-side.md)
- [Judging a run: whole traces against a second model](decisions/checker-and-workloads.md)
- [Fuzzing, and how long the fault tests let a commit take](decisions/fuzzing.md)
- [Linux hosts on the kernel datapath, and restarting Open vSwitch under them](decisions/kernel-guest.md)
- [How the lab injects faults and starts processes](decisions/lab.md)
- [The load excuses less, and evicts beside the underlay](decisions/narrower-excuses-under-load.md)
- [The lab must not blame the system for its own faults](decisions/observing-many-hosts.md)
- [A wait that overtook another misdated an answer](decisions/overtaken-waits.md)
- [Partial faults, `lab fault`, and the workloads `peak` and `gray`](decisions/partial-faults-in-the-lab.md)
- [A paused Open vSwitch lost probes as it woke](decisions/paused-open-vswitch.md)
- [Each planted bug runs only the trial that provokes it](decisions/planted-bugs-by-trial.md)
- [Cutting the power under a real process](decisions/power-loss.md)
- [Judging real traffic](decisions/real-traffic.md)
- [Two sets of wrong refusals: one was the workload's fault, and one the earlier release's](decisions/refusals-that-were-right.md)
- [The simulation judges every bundle, and aims its faults](decisions/simulation.md)
- [Undoing what made the fault tests softer](decisions/strict-fault-tests.md)
- [What became of the suspected losses, leaks and wrong answers](decisions/suspicions-of-0.4.0.md)
- [A harder day to measure: `cloud`](decisions/the-cloud-workload.md)
- [A torn last entry stopped a controller from starting](decisions/torn-log.md)
- [Trials for moments that a storm seldom hits](decisions/trials-for-rare-moments.md)
- [Runs of the workload `paths`](runs/paths.md)

## Other decisions

- [Taking access away at a limit](decisions/taking-access-away.md)

## Bugs

- [An add under way undid a remove that was answered (K22)](bugs/add-undoes-remove.md)
- [Controllers did not mend common faults of addresses, logs and proxies (Y3 to Y7, Y9)](bugs/addresses-logs-and-proxies.md)
- [A stream of administrative changes starved all others (TC2)](bugs/administration-starved.md)
- [A tracked packet was let in by one version and judged by the next (3-R2)](bugs/admitted-by-one-version.md)
- [An adopted switch lost its machines to a new bridge or a new id (TO3, TO4)](bugs/adopted-interfaces-lost-their-ports.md)
- [Adoption took down an old fabric that ran BFD (3-F1)](bugs/adoption-broke-the-old-bfd.md)
- [`adopt move` cut what went through a tenant's own router (3-T69)](bugs/adoption-cut-routed-traffic.md)
- [`adopt move` joined hosts that `protected` ports kept apart (TO9)](bugs/adoption-joined-protected-ports.md)
- [`adopt back` lifted the guards with no finding (TO2)](bugs/adoption-lifted-the-guards.md)
- [An adoption put first fragments on the wrong side of `nw_frag` (3-T70)](bugs/adoption-misread-first-fragments.md)
- [During an adoption, a port served whatever interface had its number](bugs/adoption-served-a-ports-number.md)
- [An adoption took every time to live for 64 (TO1)](bugs/adoption-took-every-ttl-for-64.md)
- [The id that `apply` advised made a change commit twice (3-A6)](bugs/advised-id-commits-twice.md)
- [With one voter and a dead listener, nothing expired (3-T11)](bugs/age-stood-still-beside-a-dead-listener.md)
- [An agent's certificate ended with no warning (K15)](bugs/agent-certificate-ended.md)
- [A restore brought an agent's revoked certificate back (K11)](bugs/agents-remember-revocations.md)
- [An upgrade stopped for an alarm that moved up into the first ten (OP7)](bugs/alarm-moved-into-the-first-ten.md)
- [Two new alarms named their tenant to every token](bugs/alarms-named-a-tenant.md)
- [Two alerts stayed silent (3-T20)](bugs/alerts-that-stayed-silent.md)
- [A link's answer crashed the built-in switch](bugs/answer-crashed-the-switch.md)
- [`apply` committed part of a faulty file (A8)](bugs/apply-faulty-file.md)
- [The archive's `operator.proto` didn't compile (3-T95)](bugs/archive-lacked-a-proto.md)
- [ARP went unanswered inside an endpoint's prefix (3-N14)](bugs/arp-inside-a-prefix.md)
- [A commit of 60 rules stalled each owner in turn (C2)](bugs/audience-without-a-budget.md)
- [One lost disk took the audit entries of administrators' changes (3-D1)](bugs/audit-on-one-disk.md)
- [A commit waited for its audit entry long after its deadline](bugs/audit-outlasted-the-deadline.md)
- [An operator could erase the audit trail, and it had gaps (A10, K28)](bugs/audit-trail-erased.md)
- [`adopt back` cut a tenant's IPv6 (3-T44)](bugs/back-cut-ipv6.md)
- [`adopt back` gave a tenant to flows that dropped its ARP (3-F10)](bugs/back-ignored-arp.md)
- [`adopt back` left steering on an edge that the tenant had left (3-T86)](bugs/back-left-a-former-edge.md)
- [A backlog of orders ended a stream that was making progress](bugs/backlog-ended-a-stream.md)
- [One backup stopped a majority of the controllers (L4)](bugs/backup-fills-the-disk.md)
- [`backup --to` stayed with a controller that could not make it (3-T56)](bugs/backup-stayed-with-one-controller.md)
- [Two runs of `backup --keep 1` left no backup (3-D3)](bugs/backups-delete-each-other.md)
- [A slow clock made `backup --keep` delete the newest backups (3-D8)](bugs/backups-under-a-slow-clock.md)
- [The links' BFD took tenants' packets, and obeyed them (3-F3, 3-X2, 3-X3)](bugs/bfd-took-tenants-packets.md)
- [A port stayed bound after its tenant was deleted (3-E3, 3-T3)](bugs/binding-outlived-its-tenant.md)
- [Sound switches were blamed while nobody could vouch for their controller](bugs/blamed-for-want-of-a-witness.md)
- [A rebooted leaf's routes waited for other switches' agents (3-T79)](bugs/blank-leaf-waited-for-others.md)
- [A blank spine drew traffic while its own agent or a neighbour's was down (3-J7, 3-F2)](bugs/blank-spine-draws-traffic.md)
- [With a block on its waypoint, a tenant on the underlay could apply no file (3-T42)](bugs/block-on-a-waypoint.md)
- [A blocked machine that returned on another switch passed its block (3-T47)](bugs/blocked-machine-returned-elsewhere.md)
- [A boot waited behind a held edit that had nothing to do with it (ED12)](bugs/boot-waited-behind-another.md)
- [An owner that lagged behind the raise let a token past its bounds (K6)](bugs/bounds-at-the-raise.md)
- [Bridges of one Open vSwitch shared the tracker's zones (3-N16, 3-E6)](bugs/bridges-shared-zones.md)
- [A burst of one tenant's commits timed out with no fault (U10)](bugs/burst-timed-out.md)
- [A few of a bystander's datagrams were reordered on the kernel datapath (3-T83)](bugs/bystander-reordered.md)
- [A cable that was moved with no agent watching stayed open for good (3-E1)](bugs/cable-moved-unseen.md)
- [A crash lost refusals and unanswered calls from the audit trail (K28)](bugs/calls-entered-first.md)
- [The Java client's calls stayed with a stuck controller](bugs/calls-stayed-with-a-stuck-controller.md)
- [Cancelling missed commits (K27)](bugs/cancel-missed-commits.md)
- [`cancel` exited with 0, and the commit took effect](bugs/cancel-that-missed.md)
- [A certificate that was revoked while no agent ran never got its receipt (3-T78)](bugs/certificate-owed-no-receipt.md)
- [`certs` signed with the key of a replaced authority (3-O7)](bugs/certs-signed-with-the-wrong-key.md)
- [The checker ignored an attachment's sources (G5)](bugs/checker-ignored-sources.md)
- [The lab's checker ignored `towards` (3-Q3, 3-Q4)](bugs/checker-ignored-towards.md)
- [The Java client stood still for two seconds when a controller died](bugs/client-stalled-after-a-death.md)
- [A step of all clocks ended confirm windows early (Y14)](bugs/clock-step-ended-windows.md)
- [Links to a distrusted switch were listed as up (3-T102)](bugs/closed-links-listed-as-up.md)
- [A commit was in force across a silent switch's closed port](bugs/closed-port-at-a-silent-switch.md)
- [A commit with its id in the header was made twice (3-D7)](bugs/commit-id-in-the-header.md)
- [A commit could land after `cluster hold` had been answered](bugs/commit-landed-under-a-hold.md)
- [The queue lacked the commits in a busy controller's lines (11-N13)](bugs/commits-in-the-lines-were-not-listed.md)
- [A crash lost the last commits from the audit trail (K28)](bugs/commits-missing-from-the-audit-trail.md)
- [Commits that failed undid a rollback or a patient commit, and a bound stopped a confirmation](bugs/commits-that-undid-others.md)
- [A starved leader compared its disk with stale heartbeats](bugs/compared-with-stale-heartbeats.md)
- [A confirmation waited behind a blocked replacement](bugs/confirmation-behind-a-replacement.md)
- [After `confirm`, the next edit of the same copy was refused (3-T32)](bugs/confirmation-disowned-a-copy.md)
- [A connection outlived its rule if its server could open others (3-N2)](bugs/connection-outlived-its-rule.md)
- [The server's switch never corrected who opened a connection (3-N4)](bugs/connection-the-wrong-way-round.md)
- [Two steps counted as a peer's consent, which they were not](bugs/consent-without-a-key.md)
- [Seventeen places where the manual contradicted itself](bugs/contradictions-in-the-manual.md)
- [After the controllers had moved, new agents found none](bugs/controllers-that-moved.md)
- [One dead link cut off a moving machine's second place (3-N11)](bugs/copies-off-the-underlay.md)
- [An outdated copy was accepted after a deletion (3-T4)](bugs/copy-after-deletion.md)
- [Step 1 of a move cut the machine off from its own switch (3-N1)](bugs/copy-loops-in-the-tracker.md)
- [An old copy undid a file that was read from the API (3-A9)](bugs/copy-mark-handed-on.md)
- [A controller that loaded its ledger voted, and did not countersign](bugs/countersigning-while-loading.md)
- [A controller that warmed up voted, and did not countersign](bugs/countersigning-while-warming-up.md)
- [A segment that was cut but not renamed kept every controller from starting (K26)](bugs/cut-but-not-renamed.md)
- [A backup that could not be restored was reported as made (L3)](bugs/damaged-backup.md)
- [A lone voter with a damaged log and a damaged note served without commits](bugs/damaged-note-of-a-lone-voter.md)
- [A controller with a damaged store stayed ready (3-L9)](bugs/damaged-store-stays-ready.md)
- [A dark switch hid a lost commit, and a mute one kept a site empty (11-N1, 11-N21)](bugs/dark-switch-hid-a-lost-commit.md)
- [A switch with a dead agent waited behind upgrades](bugs/dead-agent-waited-its-turn.md)
- [One dead controller made every tenant busy (TC8)](bugs/dead-controller-made-tenants-busy.md)
- [A newcomer that died held up every change of members](bugs/dead-newcomer.md)
- [Beside one dead spine, new paths crossed links that were down (LI3)](bugs/dead-spine-hid-dead-links.md)
- [A commit that was decided in time can take effect late (C7)](bugs/decided-in-time-lands-late.md)
- [A commit that one switch declined stopped its tenant's others](bugs/declined-commit-held-its-tenant.md)
- [A rollback that a switch declined was given up](bugs/declined-rollback-given-up.md)
- [Deleted tenants that came back passed a token's bound (3-A10)](bugs/deleted-tenants-passed-the-bound.md)
- [Deleted tenants used up their token for good (Y13, ST3, AC8)](bugs/deleted-tenants-used-up-their-token.md)
- [An unconfirmed deletion was never rolled back (3-D2)](bugs/deletion-with-no-way-back.md)
- [A sick disk or a flood lost the audit entries of denials without a trace (K28)](bugs/denials-on-a-sick-disk.md)
- [A deposed leader ended the wait for newer voters (3-T16)](bugs/deposed-leader-ends-the-doubt.md)
- [A frame on a detour could outlast its version (3-T68)](bugs/detour-outlasted-its-version.md)
- [Disks from before the raise didn't wait for silent switches (4-L2, 4-L1)](bugs/disks-from-before-the-raise.md)
- [Going back to 0.7.0 or 0.8.0 after the raise was not refused (OP3)](bugs/downgrade-was-not-refused.md)
- [A draft that vanished during a copy stopped a controller (3-T50)](bugs/draft-vanished-during-a-copy.md)
- [A drain moved working tenants onto a link that was down (3-F4, 3-J3)](bugs/drain-onto-dead-link.md)
- [A drain overlooked a pending rollback (3-F6, 3-J4)](bugs/drain-overlooked-a-rollback.md)
- [`fabric drain --wait` overlooked the detours in use (3-T27)](bugs/drain-overlooked-detours.md)
- [A stall made a drain call the only path safe (3-F5)](bugs/drain-safe-during-a-stall.md)
- [A drain stopped a deny of a tenant that had a block on its path (3-T33)](bugs/drain-stopped-a-deny-beside-a-block.md)
- [One tenant's draining waypoint stopped a whole folder (3-A7)](bugs/drain-stops-a-folder.md)
- [`fabric drain --wait` said "nothing has changed" of a drain that it had made](bugs/drain-wait-exit-3.md)
- [A drained plane of three tiers was never safe to unplug (3-T82)](bugs/drained-plane-never-safe.md)
- [A tenant on a draining switch was refused a new direction (3-J5)](bugs/draining-waypoint-refused-changes.md)
- [Two probes "out of order" were one drop at a blank switch (U7)](bugs/drop-looked-like-a-later-version.md)
- [One tenant's dry runs killed the controllers (A4)](bugs/dry-runs-fill-the-heap.md)
- [Dry runs could push a crashed commit out of the audit trail (K28)](bugs/dry-runs-in-the-trail.md)
- [A commit confirmed one that was sent after it (3-T60)](bugs/earlier-commit-confirmed.md)
- [A pause just after a start ended a time-out early (U14)](bugs/early-time-out-after-a-pause.md)
- [Commits that waited for a dead switch shut out those that didn't need it (C6)](bugs/echo-counts-as-blocked.md)
- [Half of all links never got a lease (9-T8)](bugs/echoes-lost-a-bit.md)
- [A distant edge of busy tenants stayed distrusted, or evicted](bugs/edge-always-a-flip-behind.md)
- [An edit damaged its file, and a file could not name what edits had brought (ED13, ED14, ED15)](bugs/edit-damaged-its-file.md)
- [An edit in a confirm window stopped the rollback (ED1, ED2, ST1)](bugs/edit-stopped-its-rollback.md)
- [Edits grew a tenant that could no longer be compiled or read (LI2, ED4)](bugs/edits-outgrew-the-compiler.md)
- [Backups of an empty ledger replaced the true ones (3-D4)](bugs/empty-cluster-replaces-backups.md)
- [`apply -f ""` applied the working folder (3-A13)](bugs/empty-path.md)
- [A newcomer's empty row took the room of a rollback (3-T90)](bugs/empty-row-took-kept-room.md)
- [The rollback of an empty tenant's deletion left it deleted (3-T61)](bugs/empty-tenant-stayed-deleted.md)
- [A follower's full disk filled the leader's (3-L5)](bugs/endless-loan-of-a-snapshot.md)
- [One very long patience stopped the Java client's timer (C8)](bugs/endless-patience.md)
- [A switch's epoch went back in the API (U6)](bugs/epoch-went-back.md)
- [The underlay carried packets into the rules of a refused commit (3-R1, 3-J1)](bugs/evicted-but-reached-by-the-underlay.md)
- [The judge took a dump for proof that an evicted switch's links were open](bugs/evicted-while-blank.md)
- [A guard's expiry on old disks made the restore lift a later one (3-T65)](bugs/expiry-hid-a-lost-guard.md)
- [An explicit path moved back at the next `apply` (3-T97)](bugs/explicit-paths-moved-back.md)
- [`fabric apply` ended a drain that came while it was on its way (3-T6)](bugs/fabric-file-undid-a-later-edit.md)
- [A revision of the fabric was used twice after lost records were given up](bugs/fabric-revision-used-twice.md)
- [An agent that had failed once stayed dead in a shared process (S8)](bugs/failed-agents.md)
- [Alarms advised evicting a healthy switch (T7)](bugs/false-alarms.md)
- [Three agents' keys held the whole cluster (K30)](bugs/false-marks.md)
- [A fast clock got a commit refused early (3-L7)](bugs/fast-clock-refuses-early.md)
- [A file took traffic around a block (3-N5)](bugs/file-around-block.md)
- [A tenant's file was lost or disowned with its history (ED3, LI5)](bugs/file-lost-with-its-history.md)
- [An ordinary file removed every machine of edits (ED5, ED6, ED7, ED10)](bugs/file-removed-the-edits-machines.md)
- [A network file undoes nothing that its author didn't know of](bugs/files-undo-nothing.md)
- [The first admin token's commits outlived it, and alarms showed another tenant's rules (A11)](bugs/first-admin-token-and-alarms.md)
- [A tenant's first file could put a blocked address on another switch (3-T89)](bugs/first-file-around-a-block.md)
- [A guard that came with an agent's first survey left no mark (3-T9)](bugs/first-survey-left-no-mark.md)
- [A flap of BFD got an isolation refused](bugs/flap-refused-an-isolation.md)
- [An agent that was paused in a staged flip took the flip back](bugs/flip-taken-back.md)
- [Tenants of a folder made way for each other only once (3-A12)](bugs/folder-makes-way-once.md)
- [A folder, repeated under its request id, undid a later commit (3-A4)](bugs/folder-repeat-undoes.md)
- [A forced start erased the last copy of commits (3-D5)](bugs/forced-start-erases-last-copy.md)
- [A forced start stayed armed](bugs/forced-start-stayed-armed.md)
- [Forgetting a ping of IPv6 aborted Open vSwitch (TF1)](bugs/forgetting-a-ping-aborted-the-switch.md)
- [Forgetting many pings stalled the switch (TF5)](bugs/forgetting-pings-stalled-the-switch.md)
- [A repeated administrator's call was made again after 400,000 others](bugs/forgotten-admin-calls.md)
- [A host went on sending from its former IPv6 prefix (3-X8)](bugs/former-prefix-stayed-preferred.md)
- [A refilled founder elected itself, and a name that returned exited (L2, L9)](bugs/founder-elects-itself.md)
- [Voters from before a change of members started without the newer ones (L10, 3-L1)](bugs/founders-start-alone.md)
- [Whole replies in fragments got their server banned (3-T52)](bugs/fragmented-replies-banned-their-server.md)
- [Requests in fragments turned no connection round (3-T51)](bugs/fragmented-requests-turned-nothing.md)
- [A full switch did not wait for the guards after a reboot (3-T91)](bugs/full-switch-waited-for-no-guard.md)
- [A full table kept a port open to a stranger (3-T39)](bugs/full-table-kept-a-port-open.md)
- [A full tracker was silent](bugs/full-tracker-was-silent.md)
- [A group's mistyped pattern got no warning (3-N15)](bugs/group-pattern-unwarned.md)
- [A late `guard remove` lifted a later guard (3-A2)](bugs/guard-calls-without-an-id.md)
- [After a second restore a guard was listed for its tenant, and stopped nothing (3-T66)](bugs/guard-had-another-historys-number.md)
- [A restored guard no longer covered a tenant that was made again (3-O2)](bugs/guard-lost-its-tenant.md)
- [`guard add` said that nothing had changed, for a guard that it had added (3-T7)](bugs/guard-refused-after-it-was-added.md)
- [A guess by ports cut connections after an upgrade (3-T100)](bugs/guess-cut-an-old-connection.md)
- [A slow restart of Open vSwitch closed whole links (3-T49)](bugs/guest-at-full-load.md)
- [A half-moved tenant with tracked replies could open no connection (3-F9)](bugs/half-moved-tracked-tenant.md)
- [A planted bug was only half planted](bugs/half-planted-bug.md)
- [Shards stayed with a dead controller while the others had handed over](bugs/handed-over-and-needed.md)
- [`SWITCH_UNREACHABLE` named switches that were well (U5)](bugs/healthy-switches-blamed.md)
- [A held cluster on old disks wrote the newest backup (TO6)](bugs/held-ledger-made-the-newest-backup.md)
- [A commit was held for another's room until the version that it confirmed was rolled back](bugs/held-past-its-window.md)
- [A hello from before a forced start was believed after it](bugs/hello-outlived-a-forced-start.md)
- [`cluster hold` and a restore revoked no token](bugs/hold-and-restore-kept-tokens.md)
- [`cluster hold` during a restore said that it had worked, and held nothing](bugs/hold-in-a-restore.md)
- [A refusal named another tenant (K6)](bugs/holder-named.md)
- [`HitlessHubDown` outlasted its hall (LG7)](bugs/hub-alert-outlasted-the-hall.md)
- [An ICMP error about a denied connection still passes (3-T24)](bugs/icmp-error-outlives-its-rule.md)
- [A guard for ICMP with an IPv6 address stopped no ping (3-N13, 3-F12)](bugs/icmp-guard-missed-ipv6.md)
- [Cancelling nothing erased the audit trail, and long entries hid others](bugs/idle-cancellations.md)
- [With an OVSDB manager, any host reached any tenant](bugs/in-band-flows.md)
- [During a restore's hold, `apply` called a deny in force (3-D6)](bugs/in-force-during-a-hold.md)
- [`IN_FORCE` was taken back after a takeover (K13)](bugs/in-force-recorded-first.md)
- [A silent switch stopped commits that didn't change it, and `evict` didn't help (K14, U4)](bugs/in-the-way-of-other-commits.md)
- [A folder with an invalid file was applied (3-T34)](bugs/invalid-file-behind-a-conflict.md)
- [A full table hid that a folder's file was invalid (3-T73)](bugs/invalid-file-behind-a-full-table.md)
- [Denied packets passed between two edges that an answer called isolated (AB4)](bugs/isolated-edges-reached-each-other.md)
- [An isolation took the last way between hosts (AB3, AB5, OP2, PK7)](bugs/isolation-took-the-last-way.md)
- [The kernel's tracker doesn't learn every connection in mid-stream (3-T80)](bugs/kernel-learns-no-connection.md)
- [On the kernel datapath, one tenant's lone fragments stop another's fragmented datagrams (3-X5)](bugs/kernel-shares-its-fragment-store.md)
- [Three failures of the lab and the judge under `audit.load`](bugs/lab-failed-beside-the-load.md)
- [Seed 2126: a lagging edge that a restore took past a lost version](bugs/lagging-edge-and-restore.md)
- [A large write stopped Open vSwitch's forwarding (S3)](bugs/large-bundles.md)
- [Reading a large slice stopped Open vSwitch's forwarding (S3)](bugs/large-dumps.md)
- [`apply` of a folder of large files applied none (TC3)](bugs/large-folder-was-never-applied.md)
- [The manual's largest tenant could be neither applied nor deleted (LI6)](bugs/largest-tenant-fitted-no-record.md)
- [A switch's last answer ended its planned isolation](bugs/last-answer-ended-an-isolation.md)
- [A machine without an id was served as the next tenant's after an isolation (AB1)](bugs/last-machine-without-an-id.md)
- [An acknowledged commit overflowed table 7 at its flip (3-R7)](bugs/last-table-overflowed.md)
- [A fabric edit took a tenant's last working path (3-T8)](bugs/last-working-path-removed.md)
- [A controller that woke undid an administrator's later change (A2, C4, A7)](bugs/late-admin-call.md)
- [Answers were late at the API's front (U8)](bugs/late-answers-at-the-front.md)
- [A late snapshot chunk gave two leaders (L1)](bugs/late-chunk.md)
- [A commit after the confirm window stopped the rollback for good (3-R3)](bugs/late-commit-ended-the-rollback.md)
- [A late commit is refused only for what was in its way](bugs/late-commits.md)
- [Another tenant's late removal cleared a working slice on an isolated switch](bugs/late-removal-cleared-a-working-slice.md)
- [A request that was held up is not begun](bugs/late-requests.md)
- [Under overload a rebooted switch came back late, and its packets were dropped](bugs/late-returns.md)
- [A late controller finally refused valid commits (FS3, 11-N31, RC4)](bugs/lateness-became-a-refusal.md)
- [A leader that could commit nothing stayed leader (TR3)](bugs/leader-that-could-not-commit-stayed.md)
- [The agent's copy of a delivered packet entered the fabric again (3-R4)](bugs/learning-copy-entered-again.md)
- [A host without a `mac` gets half of its answers to ARP (3-T103)](bugs/learning-halves-arp-answers.md)
- [A lease kept a closed link open (9-T6)](bugs/lease-kept-a-closed-link-open.md)
- [A lease outlived its `dhcp`](bugs/lease-outlived-its-dhcp.md)
- [A rolling reboot of spines closed links that routes still used (AB8)](bugs/leaving-was-no-worse-than-flapping.md)
- [A leftover interface with the same id kept the traffic (Y15)](bugs/leftover-interface-kept-the-traffic.md)
- [`apply` took the format level from a controller that was starting](bugs/level-from-a-ping.md)
- [A controller that lagged refused a commit for a level that had been raised](bugs/level-on-a-lagging-controller.md)
- [The format level was raised while a controller was on its way back](bugs/level-raised-without-a-controller.md)
- [A link that was closed at the raise opened later with no proof (3-T106)](bugs/link-closed-at-the-raise.md)
- [A link in use could be removed after a reboot of the controllers](bugs/link-removed-during-an-unproven-start.md)
- [Link reports froze the controllers, and a true switch was taken for a clone](bugs/link-reports-and-false-clones.md)
- [A link that was only expected at the raise opened unproven](bugs/links-expected-at-the-raise.md)
- [A rebooted switch's links were opened with no proof (3-E1)](bugs/links-reopened-from-memory.md)
- [Empty voters erased the last copy of the ledger, at a listener](bugs/listener-erased.md)
- [A full disk kept a controller down, though its start would have made room](bugs/live-store-kept-a-start-down.md)
- [A voter that had run all along was replaced (LG6)](bugs/live-voter-was-replaced.md)
- [A lone voter served without its newest log file (3-D9)](bugs/lone-voter-without-its-log.md)
- [A version was collected while short pauses held a packet on a path of over four links (K10)](bugs/long-paths.md)
- [A tracked file that outgrew its stages became stateless (3-E4)](bugs/many-lists-stateless.md)
- [The HTTP API wrote maps as lists](bugs/maps-as-lists.md)
- [An agent that connected again during a large commit took the tenant's rows out](bugs/mend-after-a-reconnection.md)
- [A meter made `ovs-ctl restart` lose other programs' flows (K35)](bugs/meters-and-saved-flows.md)
- [A mirror into a VLAN passed every rule](bugs/mirror-into-a-vlan.md)
- [A miss went on to the next table (T4)](bugs/miss-went-on.md)
- [An agent that had missed the move of a link kept it closed (K4)](bugs/missed-move-kept-a-link-closed.md)
- [Revocations that got no receipt (K11)](bugs/missing-receipts.md)
- [A modified steering flow went unseen (3-F7)](bugs/modified-steering-went-unseen.md)
- [More removals were refused on a full table (TF3)](bugs/more-removals-needed-room.md)
- [A moved machine's replies were dropped though its client had sent (3-X7)](bugs/move-forgot-connections.md)
- [A move stalled the machine's TCP connections (3-N3, 3-X6)](bugs/move-stalled-connections.md)
- [After two moves, a connection was cut with another rule (3-T25)](bugs/moved-connection-went-with-another-rule.md)
- [Agents dropped a member that had been moved](bugs/moved-member-disowned-itself.md)
- [Network files let through what they seemed to deny (K8)](bugs/network-file-holes.md)
- [The Neutron driver deleted tenants that were not its own (11-N5, NE8)](bugs/neutron-deleted-strangers.md)
- [A port in Neutron lost its lease, or got no route (NE3, NE9)](bugs/neutron-first-addresses.md)
- [Neutron didn't show what was not in force (11-N8, Y17, NE6, NE7)](bugs/neutron-hid-failures.md)
- [Under a web server the Neutron driver never swept (NE1)](bugs/neutron-no-background-work.md)
- [A refusal cut off a running machine (NE5, ST3)](bugs/neutron-refusal-cut-machines-off.md)
- [A change in Neutron relied on another call to send it (NE2, 11-N7)](bugs/neutron-relied-on-another-call.md)
- [A new agent closed the named interfaces of a half-written slice (PK2)](bugs/new-agent-closed-named-interfaces.md)
- [A new device behind a kept row was served as the old machine (11-N18)](bugs/new-device-behind-a-kept-row.md)
- [A new machine inherited the connections of its address's last holder (Y10)](bugs/new-holder-inherited-connections.md)
- [A new link at a silent switch stopped commits over its old links](bugs/new-link-at-a-silent-switch.md)
- [A new tenant was put behind a switch that was safe to unplug (3-T99)](bugs/new-tenant-behind-a-drain.md)
- [A new voter crashed if the clocks differed a little (3-T12)](bugs/newcomer-crashes-on-clock-skew.md)
- [Nothing warned of the controllers' certificates (3-O10)](bugs/no-warning-of-controllers-certificates.md)
- [Two controllers each left the lead to the other (10-S2)](bugs/nobody-would-lead.md)
- [A machine that changed from its port's number to its interface's id was cut off for 12 s (9-T1)](bugs/number-kept-the-interface.md)
- [An attachment took another tenant's interface by its number (TF2)](bugs/number-took-anothers-interface.md)
- [Old disks gave a tenant's number out twice (K2)](bugs/numbers-used-twice.md)
- [A huge version got a 503, and `..` could be committed but not looked up (C, "Small")](bugs/odd-version-and-id.md)
- [After one outage, a tenant that committed steadily never committed again](bugs/old-commits-undid-every-wave.md)
- [Disks from before the cluster grew started without the newer voters](bugs/old-disks-of-five.md)
- [A busy owner kept old rules for 15.5 s](bugs/old-rules-outstayed-14-s.md)
- [Large tenants' old versions filled the heap (LV1)](bugs/old-versions-filled-the-heap.md)
- [At level 5 an agent of the release before ousted the serving one (T1)](bugs/older-agent-ousts.md)
- [An agent that was too old for the level deleted routes and guards (3-O1)](bugs/older-agent-took-the-switch.md)
- [A replaced agent put older rules over saved flows (T3)](bugs/older-rules-over-saved-flows.md)
- [One switch's key froze every controller, or filled its heap (A3, A6)](bugs/one-agent-froze-the-controllers.md)
- [One connection used up its tenant's 32,768 (3-N8)](bugs/one-connection-filled-the-zone.md)
- [Builds that shared level 6 read it differently](bugs/one-level-several-meanings.md)
- [The kernel's guest once lost one datagram in the restart of Open vSwitch](bugs/one-lost-datagram.md)
- [A machine or a peer that had two ports among the live versions was cut off (PK3, TO5, 11-N27)](bugs/one-machine-at-two-ports.md)
- [The disks of a wrong start erased a single newer one](bugs/one-newer-disk.md)
- [One controller that was filled from a backup overruled two intact disks](bugs/one-restored-overruled-two.md)
- [Two releases had one version](bugs/one-version-for-two-releases.md)
- [Controllers behind a one-way cut kept their shards (TR1, TR2)](bugs/one-way-cuts-kept-their-shards.md)
- [One tenant's waiting commit kept a switch isolated (AB6)](bugs/open-wave-kept-a-switch-isolated.md)
- [A busy server without a `mac` got no answers to its ARP (3-N9)](bugs/openings-starved-arp.md)
- [Hosts that are not the lab's](bugs/other-hosts.md)
- [Just after a raise, no tenant was said to be outdated (OP6)](bugs/outdated-search-of-the-level-before.md)
- [A witness vouched for a stop that was out of date (K1, K21)](bugs/outdated-stop.md)
- [A controller that outlived a forced start gave out versions twice (K3)](bugs/outliving-a-forced-start.md)
- [A command exited with 0 though its output was cut off](bugs/output-that-was-lost.md)
- [A large write could no longer free an overfull table](bugs/overfull-table.md)
- [A commit was refused over an attachment whose removal it had overtaken](bugs/overtaken-removals.md)
- [Plain use left fragments in the tracker, and got their tenant banned (3-T26)](bugs/own-leftovers-banned-a-tenant.md)
- [A partial backup was restored as an earlier state (K18)](bugs/partial-backup.md)
- [Explicit paths were laid across links that were known to be dead](bugs/paths-across-a-link-that-was-known-dead.md)
- [Why `paths` failed with 2,400 switches](bugs/paths-at-full-size.md)
- [Eight silent edges, or one that declined its writes, stopped a tenant (C1)](bugs/pins-stopped-a-tenant.md)
- [A neighbour's old answer placed a switch on a wrong cable](bugs/placed-by-an-old-answer.md)
- [The plan of a restore showed no loss, though a switch's removal was lost](bugs/plan-hid-a-lost-removal.md)
- [A new machine passed a block of its prefix (3-T74)](bugs/prefix-block-stopped-guarding.md)
- [A tag's 802.1p priority is not carried, and the manual didn't say so (3-T41)](bugs/priority-of-a-tag.md)
- [A rebooted switch waited for ever for a proof that it had given](bugs/proof-lost-behind-a-hello.md)
- [A proof vouched for an old disk after its member had run on another machine](bugs/proof-outlived-a-move.md)
- [Two dead listeners made a proof void (3-T13)](bugs/proof-void-beside-dead-listeners.md)
- [A packet of IP protocol 0 kept its DSCP, and looped for ever (S2)](bugs/protocol-zero.md)
- [Wrong cables, swapped agents and blank clones went unnoticed (K4, K5, K17)](bugs/proving-links.md)
- [A purged log hid a wrong start from the only newer disk (11-N2)](bugs/purged-log-hid-a-wrong-start.md)
- [A restarted agent closed a link that the fabric had moved](bugs/question-before-the-survey.md)
- [A quiet link anywhere held up every old version with `towards` (K37)](bugs/quiet-link-held-all-versions.md)
- [At its bound on disk space, a token could delete nothing (3-T17)](bugs/quota-refused-deletes.md)
- [The raise passed over an isolated switch (OP5)](bugs/raise-passed-over-an-isolated-switch.md)
- [A read was answered from disks that may be old](bugs/read-from-old-disks.md)
- [A reboot beside a dead voter stops commits (K38)](bugs/reboot-beside-a-dead-voter.md)
- [After a reboot, an endpoint without a `mac` got nothing of its open connections (3-N10)](bugs/reboot-forgot-learnt-macs.md)
- [A rebooted switch got no routes, and its links were shown as up (3-T54)](bugs/rebooted-switch-got-no-routes.md)
- [An acknowledged revocation was lost with old disks, and no hold began (K11)](bugs/receipts-of-revocations.md)
- [One deletion stopped controller after controller (3-L2)](bugs/record-over-the-limit.md)
- [A switch that was off forwarded what a new guard denies (3-E7)](bugs/refill-before-the-guards.md)
- [After a reboot, an evicted edge applied a refused commit (3-T104)](bugs/refill-named-openers-too-early.md)
- [A refill of many switches stopped commits (FS1, ST2)](bugs/refill-starved-commits.md)
- [A switch that rebooted during a restore was not refilled](bugs/refill-under-a-lowered-capacity.md)
- [An invalid commit got a 503 in place of its refusal (U13)](bugs/refusal-behind-a-silent-switch.md)
- [A refused first commit used up one of its token's tenants (3-T37)](bugs/refused-tenant-kept-its-place.md)
- [Each rehearsal left four files in `/dev/shm` (FS2)](bugs/rehearsal-left-notes.md)
- [A reinstated certificate was revoked again](bugs/reinstated-and-revoked-again.md)
- [The lab's relays stopped passing connections, for good](bugs/relays-wedge.md)
- [Releasing a switch lifted a lost guard, and lowered the format level (3-T55)](bugs/release-lifted-a-guard.md)
- [Giving up lost commits skipped no versions (K23)](bugs/release-skipped-no-versions.md)
- [`cluster remove` counted on a hung disk (3-L4)](bugs/removal-beside-a-hung-disk.md)
- [A machine could not be removed while its tenant had a change in JSON (11-N14)](bugs/removal-refused-beside-json.md)
- [A machine could not be removed on a full table, or at its token's bound (LI4, Y12)](bugs/removals-were-refused.md)
- [A removed switch forwards between its own ports under `IN_FORCE` (K33)](bugs/removed-switch-forwards.md)
- [A removed voter completed a cold start without its successor (3-L1)](bugs/removed-voter-completes-the-roll.md)
- [systemd started a removed voter again (3-T29)](bugs/removed-voter-was-restarted.md)
- [An interface that got an id was taken for another (3-T92)](bugs/renamed-interface-taken-for-another.md)
- [A renewal dropped a controller's host names (K29)](bugs/renewal-dropped-host-names.md)
- [A host with DHCP never learnt of its new address (3-X4)](bugs/renewal-needed-arp.md)
- [A stall of the ledger cancelled all repairs (S1)](bugs/repairs-forgotten.md)
- [A file that was repeated after the raise to level 6 was refused (3-T85)](bugs/repeat-across-the-raise.md)
- [A revocation was collected beside an edge that had been replaced](bugs/replaced-edge.md)
- [Hardware that had been replaced got its deleted flows back (3-T19)](bugs/replaced-hardware-refilled-itself.md)
- [An interface that was replaced under its name got the old tenant's traffic (Y11)](bugs/replaced-interface-kept-its-number.md)
- [A machine that replaced another while its switch was away was never served (AB7)](bugs/replaced-machine-was-never-served.md)
- [`status` called a version in force after its rollback](bugs/replaced-version-in-force.md)
- [A replacement left two voters (LG2, LG3)](bugs/replacement-cost-the-majority.md)
- [A reply could open a TCP connection (K8)](bugs/replies-opened-connections.md)
- [`replies: true` was stateless in files that 0.2.0 would not accept (3-N6)](bugs/replies-true-stateless.md)
- [A reply turned a connection that the tracker had guessed right (3-T53)](bugs/reply-turned-a-right-guess.md)
- [An upgrade of Open vSwitch cut a bond with LACP for 30 s (3-T18)](bugs/restart-cut-lacp.md)
- [A restart erased the alarm that a tenant could not be rolled back (3-T62)](bugs/restart-erased-a-failed-rollback.md)
- [An agent's restart left a port's next machine dark (3-T40)](bugs/restart-forgot-a-newcomer.md)
- [An upgrade of Open vSwitch lost the underlay's traffic (3-X1)](bugs/restart-took-bfd-down.md)
- [A restore closed links that were open (U9)](bugs/restore-closed-open-links.md)
- [A restore collected a version whose packets a spine still held (3-O5)](bugs/restore-drained-too-little.md)
- [A restore drains the links before it collects](bugs/restore-drains-links.md)
- [A restore flipped a tenant onto a switch that it had shut out (3-O6)](bugs/restore-flipped-onto-closed-links.md)
- [A restore freed what a rollback needed](bugs/restore-freed-a-reservation.md)
- [A restore named only five tenants of each switch, and lost their network files (A9)](bugs/restore-hid-tenants.md)
- [A restore cut off a switch that only its backup had isolated (OP1)](bugs/restore-isolated-a-working-switch.md)
- [A restore lifted a later guard in favour of one that had ended (3-O4)](bugs/restore-lifted-a-later-guard.md)
- [A restore took a raised capacity back first (TO7)](bugs/restore-lowered-a-capacity.md)
- [A restore lowered the format level, and opened closed links](bugs/restore-lowered-the-level.md)
- [A restore elected nobody if every controller still had `--join`](bugs/restore-of-joiners.md)
- [A restore that was refused had revoked tokens, and didn't say so](bugs/restore-refused-half-way.md)
- [A restore reopened a link that was gone](bugs/restore-reopened-a-link.md)
- [A restore brought a revoked token back, and it made another (K11)](bugs/restore-revived-tokens.md)
- [A restore put another tenant's machine into a network (3-T23)](bugs/restore-served-a-stranger.md)
- [After a restore a guard ended early or late (3-T10)](bugs/restore-shifted-a-guards-end.md)
- [`cluster upgrade --all --resume` left out an agent whose switch had restarted (3-T57)](bugs/resume-skipped-an-agent.md)
- [A mute neighbour kept its link to a returned switch closed, and nobody knew (9-T8)](bugs/return-beside-a-mute-neighbour.md)
- [A spine that returned from a planned reboot raised an alarm (TS3)](bugs/returning-spine-raised-an-alarm.md)
- [A revoked certificate was let in at every start (A1)](bugs/revoked-certificate-at-a-start.md)
- [A revoked controller took a switch over (K12)](bugs/revoked-controller-took-a-switch.md)
- [A revoked controller that still ran could not be removed](bugs/revoked-member-unremovable.md)
- [Revoking a controller's certificate got wrong answers (TC6, TC7)](bugs/revoking-a-controller-answered-wrongly.md)
- [An empty disk answered a revoked certificate's roll call (A1)](bugs/roll-call-on-an-empty-disk.md)
- [After a drain, `rollback` undid nothing (3-A8, 3-F8)](bugs/rollback-after-drain.md)
- [A large rollback was undone because its agent was busy with it](bugs/rollback-and-a-busy-agent.md)
- [A rollback gave a port to a stranger (3-E2)](bugs/rollback-bound-a-port-by-number.md)
- [Another tenant's machine stopped an automatic rollback (3-T58)](bugs/rollback-declined-for-a-port.md)
- [During a drain, a rollback made a stateless version tracked (3-T43)](bugs/rollback-in-a-drain-changed-verdicts.md)
- [After a switch was replaced, an automatic rollback left its machine cut off (TO8)](bugs/rollback-on-a-new-database.md)
- [A rollback returned to a dead link, or lost its ports' interfaces (3-T98)](bugs/rollback-on-other-paths.md)
- [A rollback during a reboot closed another tenant's port (3-T63)](bugs/rollback-overtook-a-refill.md)
- [A rollback to another version passed for a repeat (3-T31)](bugs/rollback-passed-for-a-repeat.md)
- [A rollback, repeated after a drain, was refused though it was done (3-T5)](bugs/rollback-repeat-after-drain.md)
- [`apply --confirm-within` named a later time than that of the rollback](bugs/rollback-time-named-late.md)
- [A rollback brought outdated rules back unseen (4-P1)](bugs/rollback-to-an-outdated-version.md)
- [A rollback to an attachment that the switch never saw closed its port (RC1, RC2)](bugs/rollback-to-what-the-switch-never-saw.md)
- [A rollback undid what it must keep (RC3, ED9, ED11, 11-N10)](bugs/rollback-undid-what-it-must-keep.md)
- [An automatic rollback waited for a route to a dead leaf](bugs/rollback-waited-for-a-route.md)
- [A deleted tenant whose return was rolled back stayed listed (3-T36)](bugs/rolled-back-return.md)
- [Sound switches were blamed when room came at the last moment](bugs/room-at-the-last-moment.md)
- [Routes and paths beside an isolation lost packets in three ways](bugs/routes-beside-isolations.md)
- [A restore left the lost history's routes on the switches (3-O3)](bugs/routes-of-a-lost-history.md)
- [A deny that named a second place denied nothing (3-T30)](bugs/rule-for-a-second-place.md)
- [A running agent put nothing back after Open vSwitch's restart (3-T15)](bugs/running-agent-leaves-switch-dark.md)
- [An editor's white space made an outdated copy pass (3-T72)](bugs/saved-copy-lost-its-mark.md)
- [After `ovs-ctl restart`, DHCP had no limit (3-T2)](bugs/saved-flows-lost-the-dhcp-meter.md)
- [Saved flows mixed versions after `ovs-ctl restart` (K7)](bugs/saved-flows.md)
- [An agent that had missed a controller's revocation obeyed it (K12)](bugs/second-controller-vouches.md)
- [A switch that paused twice was isolated](bugs/second-pause-isolated-a-switch.md)
- [A second SLAAC subnet withdrew the first (NE4)](bugs/second-slaac-subnet.md)
- [A host's second VLAN tag took its packets to another tenant (3-T1)](bugs/second-vlan-tag.md)
- [Four of the check's seeds failed on 0.8.0](bugs/seeds-behind-windows.md)
- [Five failing seeds were mistakes of the simulation](bugs/seeds-that-the-judge-got-wrong.md)
- [Cancelling `job;2` over HTTP cancelled `job`](bugs/semicolon-in-a-request-id.md)
- [The documented set-up wiped another program's tables (K16)](bugs/set-up-wiped-a-bridge.md)
- [A version was collected while a silent switch held its packets (U1, K10)](bugs/silence-taken-for-good-news.md)
- [An agent's restart let a version go while a link held its packets (3-R6)](bugs/silent-edge-excused-its-link.md)
- [A dead agent and a handover erased every route over a working spine (3-F2, 3-J2, 3-F11)](bugs/silent-spine-lost-its-routes.md)
- [A commit beside a silent switch got only 503s (FS4)](bugs/silent-switch-gave-only-503s.md)
- [SLAAC was offered only for an endpoint's first address (3-X9)](bugs/slaac-only-for-the-first-address.md)
- [Stale slices waited for each other's room for ever (K25)](bugs/slices-waited-for-room.md)
- [A switch behind a slow control path was never refilled (S4)](bugs/slow-control-path.md)
- [A controller that stayed slow got its whole share at each try (11-N33)](bugs/slow-controller-got-its-whole-share.md)
- [Slow disks could elect nobody (3-L3)](bugs/slow-disks-elect-nobody.md)
- [A controller never caught up over a slow link (3-L6)](bugs/slow-link-never-catches-up.md)
- [A version was collected while a link, or one short pause after another, held its packets (K10)](bugs/slow-links.md)
- [A majority with a slow disk counted as out of reach](bugs/slow-majority-counted-as-lost.md)
- [A silent name server cut an agent from all controllers (S7)](bugs/slow-names.md)
- [A rebooted switch is not always back in 5 s (U7)](bugs/slow-reboots.md)
- [A file of 311 KB filled a heap of 6 GiB (3-A3)](bugs/small-file-fills-the-heap.md)
- [Small texts filled the controllers' heaps (LI1, ED8)](bugs/small-texts-filled-the-heap.md)
- [A controller whose snapshot was ahead of its log never caught up (L5)](bugs/snapshot-ahead-of-the-log.md)
- [A tenant wrote another's policy through the administrator's hands](bugs/source-of-another-tenant.md)
- [A change in JSON passed for what its `source` compiles to (3-T87)](bugs/source-passed-for-compiled.md)
- [A source that was read back lost a rule](bugs/source-read-back.md)
- [Three characters in a source stopped controller after controller (3-A1)](bugs/source-stops-controllers.md)
- [Stored sources held all workers, and an automatic rollback waited (3-A5)](bugs/sources-hold-the-workers.md)
- [A spare stopped the start after a loss of power (LG1, LG4, LG5)](bugs/spare-stopped-a-cold-start.md)
- [A version made way for a commit that no longer waited (K10)](bugs/stale-appeal.md)
- [The list of links lacked acknowledged edits (3-L8)](bugs/stale-links.md)
- [One machine's old note could hide a spare's promotion (LG8)](bugs/stale-note-hid-a-promotion.md)
- [After a stall of the ledger, an owner took no commit for four times as long (C3)](bugs/stall-shuts-the-window.md)
- [A busy tenant kept a commit out of a table in which it fitted (T5)](bugs/starved-of-room.md)
- [`status` did not find a tenant that exists](bugs/status-of-a-forgotten-request.md)
- [A new agent put back a stranger's entry (U11)](bugs/stray-put-back.md)
- [Four commands exited with 0 though they had not done what was meant](bugs/success-for-a-mistyped-name.md)
- [A new agent with no stream ousted one that had its streams (3-T67)](bugs/successor-without-a-stream.md)
- [A suspended host accepted a revoked token](bugs/suspended-host-took-a-token.md)
- [`IN_FORCE` was said while a switch was in doubt (K9)](bugs/switches-in-doubt.md)
- [A new gateway could take hundreds of thousands of prefixes](bugs/takings-had-no-bound.md)
- [Eight tenants' connections filled Linux's table (3-T75)](bugs/tenants-filled-linuxs-table.md)
- [A failed write of the members split the cluster, and one of the term emptied its file (Y1, Y8)](bugs/term-and-members-files.md)
- [A voter kept another history, because a term was used twice (L8)](bugs/terms-used-twice.md)
- [A commit was begun long after its `timeoutMs` (U2, K24)](bugs/time-out-starts-late.md)
- [One token filled tables and disks (K6)](bugs/token-bounds.md)
- [A 503 came seconds after `timeoutMs` (U8)](bugs/token-check-outlasts-the-call.md)
- [A token ended the hold, and made one that outlived the restore (T2)](bugs/token-outlived-a-restore.md)
- [`trace -6` said the opposite of what a ping does (3-N12)](bugs/trace-6-type-8.md)
- [`trace` forecast a delivery over a link that was known to be down (3-T71)](bugs/trace-asked-one-end.md)
- [`trace` called the packets of a moved machine lost (3-T35)](bugs/trace-lost-during-a-move.md)
- [`trace` and `probe` followed another endpoint (A11)](bugs/trace-other-endpoint.md)
- [`trace` said "Delivered", and `switch show` "active", over a dead link (K17)](bugs/trace-over-dead-link.md)
- [`trace` called packets lost that all arrived (3-T81)](bugs/trace-took-bfd-for-a-cut.md)
- [Collecting a switch's last tracked version dropped packets (3-R5)](bugs/tracker-fixtures-went-early.md)
- [The user-space tracker loses some allowed datagrams in fragments (3-N7)](bugs/tracker-loses-fragments.md)
- [Tracking that began cut the connections of open rules (4-T1)](bugs/tracking-cut-connections.md)
- [A long problem ended a gRPC client's connection (TC4)](bugs/trailer-ended-a-connection.md)
- [One token filled a whole table of attachments (AC3)](bugs/twins-passed-the-share.md)
- [Another tenant took the room of a rollback's IPv6 twins (3-R8)](bugs/twins-took-the-way-back.md)
- [Two failures that the check had by luck](bugs/two-races-in-the-check.md)
- [Two seeds that failed once the fixes of 0.3.0 met](bugs/two-seeds-after-the-merge.md)
- [Two threads could store a term at once (3-T22)](bugs/two-writers-of-one-term.md)
- [A mistyped name was refused only after the command had changed something](bugs/typo-changed-something.md)
- [A file that could not be checked didn't stop its folder (3-T84)](bugs/unchecked-file-in-a-folder.md)
- [`adopt complete --undo` cut off new attachments (3-Q2)](bugs/undo-forgot-new-attachments.md)
- [After `adopt complete --undo`, no host without a `mac` was found (3-T45)](bugs/undo-hid-arp-replies.md)
- [`adopt prepare --undo` removed spines under tenants (3-Q1)](bugs/undo-removed-spines-in-use.md)
- [Going back to 0.3.0 after `adopt complete --undo` cut every tenant off (3-T46)](bugs/undo-stored-a-new-stage.md)
- [A folder had no label for a second, and two time limits missed a suspend (K20)](bugs/unlabelled-and-suspended.md)
- [A voter that missed a change of members refused the only candidate (L6, L7)](bugs/unlisted-candidate.md)
- [Blank leaves that booted before their spine waited 30 s for their rules (TS1)](bugs/unplaced-leaves-waited-for-a-slot.md)
- [A bridge's settings are kept like its flows](bugs/unsafe-bridges-are-repaired.md)
- [A refused edit of the fabric named ports that nobody used](bugs/unused-ports-named.md)
- [`cluster upgrade` went on past a new alarm (3-T38)](bugs/upgrade-missed-an-alarm.md)
- [`cluster upgrade --all` skipped a paused controller, and reported success (3-O9)](bugs/upgrade-skipped-a-paused-controller.md)
- [`cluster upgrade` stopped for an alarm that had only got smaller (3-O11)](bugs/upgrade-stopped-for-an-old-alarm.md)
- [A second `cluster upgrade` took the majority down (3-O8)](bugs/upgrade-wrote-off-its-own-victim.md)
- [A refill bound ports by number after the database was lost (3-E5)](bugs/urgent-refill-bound-by-number.md)
- [An agent never noticed that its switch's host had lost power](bugs/vanished-switch.md)
- [The gate took its voters from a lone backup](bugs/voters-of-a-lone-backup.md)
- [Small commits that waited for a dead switch killed their owner (A5)](bugs/waiting-drafts-fill-the-heap.md)
- [A commit's warnings held its answer for five seconds](bugs/warnings-held-an-answer.md)
- [A watch skipped new commits after lost ones were given up](bugs/watch-after-a-release.md)
- [`watch -o json` printed no JSON for a wrong token](bugs/watch-error-not-json.md)
- [A watch passed over commits and said that it had missed none (C5)](bugs/watch-skips.md)
- [One large commit stalled a token's watchers and reads (LI7)](bugs/watchers-described-each-commit-anew.md)
- [A hold for lost records left rollbacks without their way back](bugs/way-back-over-a-lost-link.md)
- [Another tenant took a rollback's way back (U3, K6)](bugs/way-back-taken.md)
- [The web page's difference hid rules with port ranges (3-A11)](bugs/web-difference-hides.md)
- [The web page said things that were not so (W1 to W9)](bugs/web-page-told-untruths.md)
- [An agent misjudged whether it had a successor (S5, S6)](bugs/who-has-the-switch.md)
- [During a confirm window, a port's next tenant got the last one's machine (3-T64)](bugs/window-bound-the-next-tenant.md)
- [A commit with a confirm window left a silent edge, and was never rolled back (AB2)](bugs/window-left-a-silent-edge.md)
- [Confirm windows that ended early, or in no rollback](bugs/windows-that-failed.md)
- [A voter that missed a replacement shut the new voter out (3-T14)](bugs/woken-voter-shuts-out-the-newcomer.md)
- [One disk of a wrong start erased the newer disks of two](bugs/wrong-start-erased-newer-disks.md)
- [One disk of a wrong start erased the newer disks of a majority](bugs/wrong-start-outlived-its-log.md)
- [A wrong switch was forgotten after a handover, and `evict` was no way past it (K9)](bugs/wrong-switch-forgotten.md)
- [A lone voter dropped commits after a zeroed sector (K19)](bugs/zeroed-sector-of-a-lone-voter.md)

## Runs

- [24,000 switches on 0.9.0: every promise kept, and a p99 of 2.4 s on worse machines](runs/24000-switches-on-0.9.0.md)
- [A release day at 24,000 switches: every promise kept, and a p99 of 1.4 s against a must of 0.5](runs/24000-switches.md)
- [Against OVN](runs/against-ovn.md)
- [What the tests take for granted](runs/assumptions.md)
- [Benchmarks](runs/benchmarks.md)
- [Commits beside faulty switches, with lagging edges and isolation](runs/beside-faulty-switches.md)
- [Tests that changed on the way to 0.3.0, and whether they are as strict](runs/changed-tests-0.3.0.md)
- [Changed tests](runs/changed-tests.md)
- [The fixes of 0.3.0, checked from outside](runs/check-of-0.3.0.md)
- [The features and speed-ups of 0.3.0, checked from outside](runs/check-of-the-features-of-0.3.0.md)
- [The baseline of `cloud`: release 0.6.0](runs/cloud-baseline.md)
- [`cloud` at full size on 0.8.0: it failed, and is slower than on 0.6.0](runs/cloud-on-0.8.0.md)
- [`cloud` with edits, once more (11-N36)](runs/cloud-with-edits.md)
- [Early runs of the audit, the simulation, the fuzzers and the overload workloads](runs/early-runs.md)
- [The failed runs, made again](runs/failed-runs-again.md)
- [The first `peak` at full size](runs/first-full-size-peak.md)
- [Testing 0.3.0 again, and the first fixes of 0.4.0](runs/first-tests-for-0.4.0.md)
- [Testing 0.4.0, and the first fixes of 0.5.0](runs/first-tests-for-0.5.0.md)
- [Testing 0.5.0, and the fixes of 0.6.0](runs/first-tests-for-0.6.0.md)
- [The audit with five voters, and `RollingUpgradeIT` with 240 s](runs/five-voters-and-the-long-upgrade.md)
- [Recorded runs](runs/lab-runs.md)
- [The release of 0.3.0 and its last changes, checked from outside](runs/last-check-of-0.3.0.md)
- [Starts, holds, members and revocations of 0.7.0 on real processes](runs/ledger-tests-for-0.7.0.md)
- [The load audit of 0.9.0](runs/load-audit-of-0.9.0.md)
- [The main job, through upgrades to 0.6.0 (`1099fa37`)](runs/main-job-of-0.6.0.md)
- [On many machines](runs/many-machines.md)
- [Tests of files, blocks, tracking and ports, for 0.7.0](runs/packet-tests-for-0.7.0.md)
- [Eleven promises that no run had checked, and four scripts that had stopped working](runs/promises-never-checked.md)
- [Clients' requests against the promises, at `6a131e5b`](runs/promises-of-0.4.0.md)
- [The promises, checked at `a963ec6e`](runs/promises-of-0.5.0.md)
- [The promises, checked at `1099fa37`](runs/promises-of-0.6.0.md)
- [The promises, and what holds them](runs/promises.md)
- [The release day after the fixes of 0.3.0](runs/release-after-the-fixes-of-0.3.0.md)
- [The release day of 0.3.0, against 0.2.0](runs/release-day-of-0.3.0.md)
- [`release` at full size: 0.7.0 beside the first version](runs/release-on-0.7.0.md)
- [`release` at a quarter of the size: 0.8.0 beside the first version](runs/release-on-0.8.0.md)
- [`release` at a quarter of the size: 0.9.0 beside the first version](runs/release-on-0.9.0.md)
- [The results of the releases up to 0.9.0](runs/results-up-to-0.9.0.md)
- [The bugs' scripts, the packages and the demo, for 0.9.0](runs/scripts-for-0.9.0.md)
- [The scripts that showed the bugs of 0.3.0, run again](runs/scripts-of-the-finds.md)
- [A second look at 0.8.0](runs/second-look-at-0.8.0.md)
- [A second look at the Neutron driver, and at four fixes](runs/second-look-at-neutron.md)
- [A second reading of the ledger and the changed tests, for 0.11.0](runs/second-reading-for-0.11.0.md)
- [A second reading of the changed tests, and of the arguments that no fix is possible](runs/second-reading-for-0.5.0.md)
- [A second reading of the changed tests and the arguments, for 0.6.0](runs/second-reading-for-0.6.0.md)
- [Testing 0.6.0 again](runs/second-tests-for-0.6.0.md)
- [Fresh seeds and second readings for 0.9.0](runs/seeds-for-0.9.0.md)
- [The speed of 0.11.0 at full size](runs/speed-of-0.11.0.md)
- [The state of 0.10.0](runs/state-of-0.10.0.md)
- [The state of 0.11.0](runs/state-of-0.11.0.md)
- [What release 0.7.0 leaves open](runs/state-of-0.7.0.md)
- [What release 0.8.0 leaves open](runs/state-of-0.8.0.md)
- [What release 0.9.0 leaves open](runs/state-of-0.9.0.md)
- [New testers' finds for 0.10.0](runs/tests-for-0.10.0.md)
- [Tests of 0.10.0's fixes, and of 0.11.0's changes for speed](runs/tests-for-0.11.0.md)
- [The promises, checked while 0.8.0 grew](runs/tests-for-0.8.0.md)
- [The tests of the agent's fixes for 0.6.0, without those fixes](runs/tests-without-their-fixes.md)
- [The controllers' upgrade at 500 commits a second](runs/the-upgrade-at-500-a-second.md)
- [A third reading of the changed tests, for 0.6.0](runs/third-reading-for-0.6.0.md)
- [The promises, one by one](runs/verdicts.md)
- [Where the time goes at full size](runs/where-the-time-goes.md)
- [Where the time went at full size on 0.8.0](runs/where-the-time-went-on-0.8.0.md)
