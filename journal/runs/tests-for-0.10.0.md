# New testers' finds for 0.10.0

Three models that wrote none of the product tested `879a69dc8`, which is 0.9.0 with a new level, for about an hour each. The machine was crowded, so their counts mean more than their times.
These are their reports. Their scripts were not kept, so each find gives its trigger. [The state of the release](state-of-0.10.0.md) says which are mended.

## Five controllers

### TR1. A site of two whose peer ports are blocked keeps its shards, and their tenants can't commit

- **Breaks:** P55 and P472 (`cut_off`, `peer_port_unreachable`), and P33 ("any controller answers").
- **Takes:** five voters, and one firewall mistake: nobody outside a site of two can dial port 7102 there. The leader is elsewhere.
- **Saw:** the two keep their 24 of 60 shards. For the first half minute 9 or 10 of 20 tenants got a 503 at all five controllers. After about 35 s the two say that they are ready again, and take
  their own tenants' commits, but the three healthy voters answer 503 for those tenants for as long as the cut lasts. The leader's `cluster status` names the cut, but calls all five ready and has no alarm. It showed in 3 runs of 3.
  The first version of the script called the state after 35 s held, since it took a commit at either side for enough. It now looks at the leader too.
- **Control:** with one of the two blocked, its shards move, there is an alarm, and every tenant commits.
- **Cause:** this assumes three voters. `SymptomDetector.symptomsOf` finds `PEER_PORT_UNREACHABLE` only if `getHearsCount() == 0`, and these two hear each other. `CUT_OFF` is found only by a controller of itself
  (`isSelf`), and only the leader moves shards. `CUT_OFF` also ends by itself. By my reading, when the dead streams close, `onGone` stores an empty heartbeat, and `isSilent` doesn't count a member that is not `joined`.
  `Readiness.whyNotServing` has the same `== 0`.
- **Fix:** have the leader call an owner unfit when `PeerRoutes.nextHop` knows no way to it. Have a controller count as cut off while it reaches no way to an owner that the ledger names.

### TR2. A leader that nobody hears keeps the lead and its shards, and all stay ready

- **Breaks:** P55, P472 (`silent`: "a silent leader loses its shards"), P33, and P30 for the reason that it gives. It is the mirror of 10-S2, and needs no probation.
- **Takes:** three or five voters, and one fault: the leader can't dial the others' peer ports. Its ledger port works.
- **Saw:** for the 80 s that I waited, every controller was ready, and nothing moved. With three voters, 15 of 20 tenants got a 503 at the leader ("this controller is stuck, or far behind"), and the other 5 at a follower. Look-ups of
  commits failed alike. Only a client that finds each tenant's owner gets an answer. The followers have an alarm, and the leader has none. It showed in 3 runs of 3, two with five voters and one with three.
  A follower with this fault loses its shards, but stays ready, and all 20 tenants get a 503 there (`three follower`, one run).
- **Control:** if its own peer port is blocked too, it gives up the lead and its shards, and every tenant commits.
- **Cause:** only the leader's own verdict moves the lead (`ClusterHealth.mayLead(self)`) or shards, and no symptom says "the others don't hear me", though their heartbeats say so in `hears`.
- **Fix:** make a controller `CUT_OFF` when most of those that it hears don't list it.

### TR3. A leader that can commit nothing stays leader, beside a healthy majority

- **Breaks:** P55, and the fault model, which has 503s only with no majority or under overload.
- **Takes:** five voters and two faults. The leader is cut from two, as by a cut between two of three sites, and a third voter's disk hangs (`fsfreeze`). The other three followers are well and reach each other.
- **Saw:** no commit at any controller for the 40 to 60 s that I waited, with "not in touch with a majority of the ledger". Killing the leader ended it. It showed in 3 runs of 3, one with the whole of the leader's site cut from the other site.
- **Control:** if that voter is killed instead, the others elect a leader and commits go on. Either fault alone passes too.
- **Cause, by reading:** the hung voter still answers the heartbeats of `FollowerAppender.beatBeside`, so Ratis sees a majority and doesn't step down. The fifth voter hears that leader, so it backs nobody else, and
  `DeadLeaderElection` needs three that miss it. The leader doesn't yield, since all are equally behind.
- **Fix:** have a leader whose commit index has stood still for some seconds, with entries waiting, stand aside or hand over to a follower that is storing. Or have followers distrust such a leader, as `LargePacketCheck` does.

### The records

`load/load.py FOLDER SEED SECONDS [FAULTS]` runs the earlier tester's clients on five voters, and adds tokens that are made and revoked (P63). `load/check.py FOLDER` is that tester's checker, changed only to pass over my tenants of ballast.
It noticed all twelve forgeries of F4. Faults come one episode at a time. The four cores were full, and many attempts got a 503, so the checker's rules about time excused nearly everything.

| run | faults | versions | probes | verdict |
|---|---|---|---|---|
| F2, seed 5002 | Two empty disks, an old and an empty one, two lost beside a sleeper, a site, random and one-way cuts, a star, three killed or stopped, two paused or rebooted, five to three to five members | 1,992 | 146,022 | Passed |
| F3, seed 5003 | Eleven snapshots were sent, to empty disks and to running controllers. The leader died during a fill. Single ports were cut, a member was replaced beside a cut, and most were rebooted or all killed | 1,238 | 107,195 | **Failed** by one finding, which I take for the checker's |
| F4, seed 5004 | Cuts of all kinds, and pauses | 857 | 55,820 | Passed |

F3's finding: version 63 of `t4` was a rollback with `overwrite` and a window, which dropped `e2-next`. An edit then moved `e2` to that place, and the automatic rollback did not bring `e2-next` back. That is what `docs/edits.md` says of a finished move. I didn't change the checker.

These held in one trial each:

- The loss of the leader's site cost one election (P135). Tokens, a backup, restarts of a third controller and of agents, and `cluster upgrade --all` worked beside a lost site. Commits wait during each of those restarts of a controller.
- A forced start with three of five, a restore, and the replacement of both lost voters. The old two stopped when they came back.
- A backup restored to five.
- Two hung disks, the leader's among them. A dead or silent voter beside a hung disk or a deaf leader. A cut between two sites with the leader in each place, also when it then died or hung.
- Blocked ledger ports at the leader's site took 12 s to get over, and a loss of large packets there 27 s.

### Leads that I had no time for

- TR3 should also come from a dead voter beside a leader whose large packets are lost to two others, since `LargePacketCheck` needs three to agree.
- `CUT_OFF` and the agreed time count listeners. With three voters and two spares, three silent machines should make the remaining follower turn callers away.
- Two stale controllers, as at a cut-off site, are two witnesses to `ControllerConnections.hasLeft`, and may make an agent drop a newly added controller. One trial showed no harm.
- Not run: five voters with spares, hubs, Open vSwitch, distance between sites, wrong clocks or unsynced writes, and faults of agents and switches under load. The checker still knows no blocks, no `interface` and no restore.

## Adoption, backups and restores

### TO2. `adopt back` lifts the guards from a tenant, with no finding

- **Breaks:** P123 (`different`: "some packet would fare otherwise"), and `networks.md`: "A switch that has confirmed a guard never forwards without it". **Denied packets pass.** It takes plain use.
- **Saw:** shop was moved, and `guard add smb --ports 445` stopped its datagrams. `adopt back shop` exited with 0, and printed only "shop: old". Then 10 of 10 datagrams reached port 445, while `guard status` said `IN-FORCE 2/2`, for all tenants (2 of 2 runs). In the control a tenant's rule denies that port, and `back` is refused with `different`.
- **Cause:** `TenantMover.findingsOf` and `Comparison.of` give `PolicyWalk` only the tenant's policy. Nothing in `adopt` reads the guards.
- **Fix:** walk the guards ahead of the rules. By reasoning, `move` and `compare` have the mirror image: a guard drops what the old flows passed, with no finding. And `guard status` should name the tenants that the old flows still carry.

### TO9. `adopt move` joins hosts that the old bridge keeps apart by `protected` ports

- **Breaks:** P122 and P123. **Denied packets pass.** It takes plain use, on a bridge that has Open vSwitch's private-VLAN setting and forwards by explicit flows. With `NORMAL` there would be an `unknown` finding anyway.
- **Saw:** two hosts on ports with `protected=true` got 0 of 10 answers from each other. The import and the move exited with 0, with no finding but `uncarried`, and then 10 of 10 were answered (2 of 2 runs). In the control a flow keeps them apart, and so do the rules.
- **Cause:** `hitless-steer dump` gives only flows and groups, so `OldWalk.send` takes every output to arrive. The steered packets come back by the trunk, which is not protected.
- **Fix:** have the dump list the ports that are `protected`, `no-forward` or `no-receive`, and treat such an output as a drop, or as `unknown`. I only reasoned about the last two.

### TO1. `adopt move` cuts BGP sessions, since the comparison takes every TTL for 64

- **Breaks:** P121, P122 and P123 ("for every packet from the hosts' own addresses"). `adopting.md` has no word of the TTL. It takes plain use.
- **Saw:** two tenants were imported and moved with no finding about it, and the open TCP connection of each then carried nothing (2 of 2 runs).
  - shop's old flows are a plain wire, and its hosts share a subnet and send with a TTL of 1, as eBGP does by default. With UDP, TTL 1 went from 5 of 5 to 0 of 5, while 2 and 64 passed.
  - bank's old flows allow port 179 only with `nw_ttl=255` (GTSM). The import silently made that a drop.
- **Cause:** `HostAddress.frame` fixes the TTL at `USUAL_TTL`, so a flow with `nw_ttl` either never or always matches. `ActionText` ignores `dec_ttl`, and `PolicyWalk` doesn't know that each link of hitless takes one off.
- **Fix:** make `nw_ttl` an unread field, which gives `unknown`. Give a finding where the old flows cross a link without `dec_ttl`, or better, have the far edge give the TTL back. By reasoning, a receiver that checks for 255 itself is cut too, and a flow that denies one TTL is lifted.

### TO6. A held cluster on old disks writes the "newest" backup

- **Breaks:** P554 and, in effect, P558. **A commit that was backed up is lost** by following the runbook. It takes old disks (a reverted volume), and the hourly timer firing during the hold, with the first admin token.
- **Saw:** a deny was committed and backed up. The controller came back on an older disk, and was held (`SWITCHES_AHEAD`). `backup --to FOLDER --keep 48` then exited with 0, said "Backed up ..., and verified", and warned only that nothing was deleted. That file holds the old ledger, has the same CLUSTER, and sorts last. Restoring "the newest backup" let 10 of 10 denied datagrams through (2 of 2 runs). The file before it has the deny. The only sign is N, which went from 0 to 10002, though the runbook says that it changes with a restore or a forced start, and says to choose by CLUSTER.
- **Cause:** `UnprovenStartGate.guard` lets every admin's call through in that hold, and `BackupCommand.fetchFrom` asks about a hold only before it deletes.
- **Fix:** while the ledger is known to be behind the switches, or awaits a restore, refuse `backup --to FOLDER`, or give the file a name that doesn't sort among the others. By reasoning, the same happens after `--restore-from` with a wrong, older backup, before it is confirmed.

### TO4. An adopted switch stays dark after its old bridge is made anew, and `adopt status` says that all is well

- **Breaks:** P45 and P128, with `agent.md`'s exception for "a bridge that was made anew", and `adopt status` ("Exits with 3 if some switch is not as it should be"). It takes one ordinary fault: a network manager makes `br0` anew, as `PortBindings` says they do at each boot. The steering stays for good after `complete`, so this concerns every adopted switch.
- **Saw:** with `keep` running, both tenants got 0 of 10 answers for the 15 to 25 s that I waited, and `adopt status` exited with 0 (2 of 2 runs). Another `adopt prepare` brought back the machine with an `iface-id`. The one without stayed closed, though it has the same name and asks for its number. On a bridge that was not adopted, both come back by themselves.
- **Cause:** only `prepare` in `hitless-steer` makes the patch `to-hitless`. `mend` doesn't, and `report` counts only flows. And `identities_on` names an interface by its row's uuid, so its patch gets another `iface-id`, to which `PortBindings.followToNewBridge` doesn't apply.
- **Fix:** have `mend` make the trunk, and `report` count its absence. Keep a patch's id if the interface has the same name and asks for the number on a new bridge.

### TO3. Giving a running machine of an adopted switch an `iface-id` cuts it off for good

- **Breaks:** P128. It takes plain use: `agent.md` advises giving machines an id, and it is the first step from `port` to `interface`.
- **Saw:** after `ovs-vsctl set interface h2 external_ids:iface-id=vm-7`, 0 of 10 datagrams were answered 20 s later, both when finished and when complete (2 of 2 runs). The port is closed until somebody binds it by hand. On a bridge that was not adopted nothing is lost.
- **Cause:** `follow_ports` sees the identity change from the row's uuid to the id, and deletes the patch and makes another. The agent's binding is still `iface-id:adopted-UUID`.
- **Fix:** note the row beside the patch. If the row is the same, change the patch's id and the binding in one transaction.

### TO5. A restore cuts off for good a machine that has changed from `port` to `interface` since the backup

This is the case that PK3 suspected, so run it against PK3's fix. A restore's writes take another way (`PortUse.isPutBack`, kept stamps).

- **Breaks:** P146 and P128. It takes plain use.
- **Saw:** the restore said "The cluster has resumed", and the tenant was in force. The machine lost every datagram from the flip on, and 0 of 10 were answered 15 to 20 s later (2 of 2 runs). With a changed rule in its place, 0 of 1,473 were lost.
- **Cause:** as PK3. `EdgePorts.onPortsAdded` finds the port's last interface taken by the named port of the kept row, and calls `doubt`.

### TO7. A restore takes a raised capacity back first, and then cuts tenants off for lack of room

- **Breaks:** P146, unless "room" means the backup's capacity and not the switch's, and P554: step 5 doesn't list capacities, and the plan says nothing. It takes plain use. Raising the capacity is the runbook's remedy for a nearly full table.
- **Saw:** the capacity went from 100 to 20,000 after the backup. One tenant then grew by 150 ports, and another only dropped a port from its rule. In the restore both lost datagrams that both policies allow: about 65 each (0.3 s), and in the second run 38 (2 of 2 runs). An unchanged tenant lost none, and nor did anybody in the control. With many tenants the gap should last for a whole round of the restore, which I did not measure.
- **Cause:** the restore's survey brings the ledger's capacity, under which the switch is overfull. Every prepare that adds an entry is declined, and `RestoreAttempt.tryDeclinedAgain` withdraws all those tenants.
- **Fix:** keep the capacity that the switch has until the restore has ended, or name such switches in the plan and in step 5.

### TO8. After `switch replace`, an automatic rollback leaves its machine cut off

- **Breaks:** P128, the confirm window's purpose, and `fabric.md` ("filled like one that has rebooted"). `agent.md` does say that a port is closed if its note is lost with the database, so this is the mildest.
- **Saw:** an unconfirmed commit removed a machine, the hardware was replaced as the manual says, and the window ended. The rollback was in force, and the machine got no answers, though it asks for its number with `ofport_request` (2 of 2 runs). After a reboot in place of the replacement it is served. It was served too in one run where the rollback came while the dead switch was isolated.
- **Cause:** the new database has no note for the port, so `EdgePorts.onAttaching` disputes it, although the ledger has kept the port for that tenant throughout the window.
- **Fix:** for an automatic rollback whose port was not passed on, await an interface that asks for the number, as a refill does.

### What held

Each was run once.

- One restore on Open vSwitch lost no datagram of tenants that had, since the backup, changed a rule, added a machine by an edit, changed a file under a block, moved a peering (its TCP connection lasted), changed between tracked and stateless replies, or left explicit paths. Deleted tenants, and machines that had been given to another tenant, came back.
- After it, edits, files that keep edits and blocks, rollbacks and confirmations worked. Open windows rolled back, and kept the edits that were made in them.
- Numbered ports that the lost history had handed to another tenant's new machine leaked nothing, whether the switch was in the restore or left out, blank or not. Making the lost commits again brought every machine back, except in one run where I made them while the left-out switch was still mute, and they were refused.
- `switch replace` of a live and of a dead switch kept named interfaces, a peering, explicit paths and a guard. A restore from before the replacement, with step 5, lost none of about 3,300 datagrams for each of those.
- A forced start of two voters of three under edits, beside a dark leaf, kept all 26 acknowledged edits with their request ids, and lost none of 3,483 probes (built-in switch). The left-out leaf was isolated, and returned.
- On a complete adopted switch, a machine changed from `port` to `interface` with no loss.

### Leads

- A backup has an open window, and the lost history confirmed it. By reading, the restored cluster rolls that tenant back within seconds, before anybody can confirm again, and the plan doesn't say so. A window that was over was seen to roll back 2 to 5 s after the restore.
- Plain use, seen once: a machine that had an `interface` from the start and changes to `port`, at the number that it has, is cut off like PK3's.
- By reading, a controller that joins later has no `--moved`, dials a moved member's old address, and names that to the agents. Moved members were not run.
- By reading, the comparison runs a group's bucket as a list where Open vSwitch runs it as a set.
- An adopted port's patch always has a carrier, so its state should be `up` while its machine is off.
- Restores with hubs, with three controllers on Open vSwitch, or during an adoption, were not tried.

## The limits and the clients

### TC1. Renewing certificates and revoking the old ones shuts every running Java client out

**It breaks** P151 and P165. **It takes** plain use: `hitless certs` again for the controllers, and then `certificate revoke` for the serials that it prints.

The cluster is well, and new connections commit. A running client got `Unknown` for every commit: "another controller says that its certificate is revoked", of all three. `hitless watch` exited with 4. It showed in two runs of two, and had not ended after 75 s. By reading, only a restart of the client or a controller ends it.

**Cause.** The client's main connection still shows the old certificate. `RevocationCheck` withholds the token, but the pings succeed, so `ControllerChannel` never dials again. `ApiServer` keeps connections that it made under its own revoked certificate.

**Fix.** Put both channels into idle, with a back-off, when their certificate is objected to. Have the server close API connections whose own certificate is revoked, which also helps older clients.

### TC2. Administration at the leader starves a distant controller's isolations, revocations and new tenants (lead 7)

**It breaks** P179, P28 and "any controller answers any request". **It takes** one controller 50 ms away that owns shard 0 (here after a `cluster handover`), and a script that makes about 30 tokens a second at the leader.

In two runs of two:

- A dark spine was not isolated in 45 s, and was isolated within a second of the script's end.
- `token revoke` at that controller exited with 4, and the token still worked.
- A valid new tenant was finally refused with `TIMED_OUT`, "the underlay got no routes".
- A guard took 16 and 27 s. In an earlier trial eight of nine got a 503, and a single caller was enough for two of them.

With five controllers on three sites 20 ms apart (`five`, 16 callers) it showed in one run of two, with an isolation after 38 s. Three controllers at equal distances didn't show it.

**Cause.** `AdminState.apply` drops any record whose `readRevision` is not the latest. `AdminProposer`, `Isolator.propose` and `Underlay.recordWantedTargets` try again with a revision that is a round trip old. Tokens raise the revision, though they don't concern those records.

**Fix.** Let settings neither need nor raise that revision, or send all such records through the leader's one queue. Answer 503 when the routes were late by the controller's own fault.

### TC3. `apply` of a folder of large files applies none, on an idle cluster

**It breaks** P159 and P160. **It takes** plain use: 130 valid files of 1,500 machines, of which one is checked in 1.5 s, at one controller.

It exited with 4 and committed nothing, in two runs of two. Checks got no answer for 91 and 125 files. Four such files are applied. A faster machine will need larger files.

**Cause.** `Batch` sends 128 dry runs at once, and a token may have four at work. `Drift.dryRun` gives each 30 s in all, whatever `--timeout` is. Those that get their turn late are dropped at their deadline, so work is wasted too. `Batch.check` also fetches each whole difference only to clear it. By reading, `plan` of a folder does the same.

**Fix.** Keep only a few dry runs open for each controller, give them the commit's patience, and send `mostListed: 0`.

### TC4. Looking up a wide commit ends an ordinary gRPC client's whole connection

**It breaks** P527 and P168. **It takes** a commit that waits for 500 switches with names of 20 characters, and a generated stub with gRPC's usual settings.

`GetCommit` gave `INTERNAL` with no reason ("Header size exceeded"), and a watch on the same channel failed too, in two runs of two. HTTP gives the 503. With 100 switches all is well. I tried only grpc-java's stub.

**Cause.** `GrpcTransport.encode` puts the whole `Problem` into a trailer, with all `pendingSwitches`. gRPC allows 8 KiB by default, and only the project's client raises that. By reading, `CommitWaiters.doubt` does the same to `GetTenant`.

**Fix.** Cut the trailer's list and the message to about 6 KiB together, and give the count, unless a header asks for more.

### TC5. A call on a forgotten connection is never sent again

**It breaks** P165 and P586. **It takes** a firewall or a load balancer that silently forgets its connections, and passes new ones at once.

In two runs, `hitless watch` exited with 4 in six cases of six with one address, and in one of six with three addresses. Some said "no controller answered in time … ready". By reading, any read or administrator's call that is open then waits out its 30 s likewise.

**Cause.** The failed ping calls `main.enterIdle()`, which leaves open calls on the dead connection. Their controller is `READY` again on the new one, so `groundsFor` doesn't find it lost, and `best` excludes it as `waitingOn`.

**Fix.** When a ping times out, cancel the repeatable attempts on that connection.

### TC6. Revoking a running controller's certificate is refused by chance

**It breaks** "Revoke its certificate first" (`docs/security.md`) and P30. **It takes** a command that names all controllers, as the manual asks.

It exits with 3, `CONFLICT`, whenever the client happens to pick that controller: two of four first attempts. The refusal is recorded, so the same `--request-id` stays refused. Through the two others it passed eight times of eight.

**Cause.** `CertificateHandler.check` refuses `own.serial()` for good. **Fix.** Answer "ask elsewhere" if there is another voter.

### TC7. A repeated revocation says that a reinstated certificate is revoked, and blames a healthy voter

**It breaks** P69 and P587. **It takes** a repeat under the same id, after a controller's certificate was reinstated.

It exited with 4 after 30 s, in two runs of two: "it is revoked, but c2 may not know that … Bring that voter back, or remove it from the cluster". The list was empty, and all voters ran.

**Cause.** `CertificateHandler.revoke` runs `awaitOtherVoters` after a replay too. **Fix.** Skip that and the receipt if the serial is no longer on the list.

### TC8. With one controller dead, `apply` of a folder commits every tenant, and `cancel --all` exits with 4

**It breaks** P160 and P164. **It takes** one dead follower, whose shards the others have taken.

In two runs of two, all 20 unchanged tenants got a new version, and `cancel --all` said "Run this again". Nothing was waiting. P103 allows a version if "another commit may be waiting", so this is the mildest find. At full size it would be 180,000 commits for each run.

**Cause.** `QueueHandler.list` names every silent member as unreachable, even one that owns no shard. `Drift.warnOfBusy` then takes all tenants for busy.

**Fix.** Count only silent controllers that own a shard of the tenants in question.

### What held

- `record_through_cuts.py` sent small, packed and bulk commits, cancellations, reads, a watch and token creations through one Java client for 75 s. Relays stalled one or both ways and reset connections, while controllers were paused or killed at random. None of 4,392 answers contradicted the histories. It ran once, and the checker has had no planted bug.
- A revoked leader lost the lead, commits went on, and it rejoined when reinstated. Commits went on beside the renewal and revocation of all controllers' certificates and an agent's.
- Lead 5 didn't show in one run: a dark spine among 200 leaves was isolated after 15 s beside 120 callers of wide commits. I didn't measure the batches, which may have been too short.
- A dry run and an invalid commit with `towards` changed no table's `used` nor the fabric's revision. But `used` doesn't count routes, so that lead is still open.

### Leads that I had no time for

- Leads 3, 8, 9, 10 and 11 of an earlier review of the design. Lead 4 is ST3, and an earlier tester tried lead 6.
- The turns of `LargeResponseLimit`, the room for the outcomes of `queue cancel`, a fabric edit ahead of a guard, 32 live versions in the heap, version 16,384, and the audit trail's rotation.
- gRPC clients of other languages.
- A controller with an empty disk answers pings with no revocations, which by reading clears its earlier objection in `RevocationCheck.onPingEnded`. With the third controller down, a running client would then send its token to a revoked one (P572).
