# What release 0.7.0 leaves open

The work on it had two aims: no known wrong answer, and the groundwork for dead switches, speed and hubs. Most of both is done. This page lists the rest, and what was and wasn't run.
[The known issues](../../docs/known-issues.md) have each open bug's symptom.

## Wrong answers with a fix left to try

| what | state | the next step |
|---|---|---|
| 4-L2, disks from before the raise | One sealed mark now holds the cluster. Silent switches are not awaited, and a finding that is already recorded brings no hold | Wait at level 9 too, without a record, and look at recorded quarantines |
| 4-T1, which the fix of 3-N2 brought | A TCP connection whose rule names no port is cut when tracking begins. `recompile --outdated` after the raise does that to busy connections, so the changelog asks for a recompilation before it | Let a rule that allows both directions keep such a connection |
| 4-P1 | A rollback brings untracked replies back, and no alarm names the tenant | No fix was tried |
| 4-L1 | A switch's `epoch` can fall during a hold | Show the ledger's epoch, or none, until the survey |
| 3-T60 | An empty commit, or one with a window, still confirms without `baseVersion` | The strict rule broke the simulation's queue trial |
| 3-T24 | An error passes if another rule allows its protocol and port to a prefix | Find groups by the connection's addresses |
| K11, K12, clients' tokens | Open for a backup that is restored without its agents, and for an agent or a client that is given one address | |
| K28 | A commit doesn't wait for its line on two disks | |
| 3-E1, 3-T59 | Fixed on Open vSwitch, but not on the built-in switch | |
| 3-T69, 3-T99 | Narrowed. 3-T69's rest has no test | |
| Later fragments of a denied datagram | Not built, though tracked tenants on Open vSwitch could be spared them | |
| A rebooted switch and newer guards | Safe only if a neighbour's agent knows the guard | |
| `hitless-restart-ovs` | Commits wait for an announced restart, but the script only waits 2 s for that, and no test counts packets | |
| During an adoption | Ports go by number, and the old controller can delete the steering flows. Not attempted | |
| DHCP | After `dhcp` is removed from a file, a lease only runs out | |

Three smaller things: `cluster remove` goes down to one voter although an absent agent lacks `--lone-controller`; `lab check` crashes on a history that 0.6.0 wrote; and a clock alarm that once stayed was not looked into.

## Groundwork that is left

- **20,000 fresh seeds were not run.** The thirteen old ones pass on 0.6.0 with the new judges. Of 4,000 fresh ones on a build in between, four failed and were mended, so expect more. `Backlog` and `InterfaceTrial` are looser than the judges that they replace, each in a corner. So are the route judges of `d11b69bb`, which compare a stray route only by its ports.
- **The check's jobs are not pinned to cores,** and it takes longer than 17 minutes.
- **No full-size `cloud` has passed, and this release has had none to its end.** [The baseline](cloud-baseline.md) has probes that were dropped at rebooted leaves, and findings of `outOfOrder` that are probably the checker's but are not proved so. Large labs now run the product at a lower priority, which makes their times differ from earlier ones. Settle that before comparing speeds.
- **`release` was not timed** on this release, and the lists of classes for the start-up caches were not renewed (`scripts/record-classes`).

## What the whole check found after the fixes had been merged

| failure | cause |
|---|---|
| `audit.kernel` reordered a neighbour's datagrams | The new rules for ICMP errors [emptied the flow cache](../bugs/icmp-error-outlives-its-rule.md#the-first-form-emptied-the-flow-cache) at each commit |
| `FaultsUnderLoadTest` could not restart a member | A snapshot was [installed without its members](../bugs/term-and-members-files.md#a-snapshot-without-its-members) |
| `ZombieIT` | Its agents needed `--lone-controller`, to stay as exposed as before |
| `OperatorIT` | A plan has three more rules, for ICMP errors |
| Seed 504 | [A judge](../bugs/seeds-that-the-judge-got-wrong.md#seed-504-of-070) |
| `OverloadTest`, once, at a load average of about 200 | Not traced. It passed in the later runs |

The first two fixes, and that of 4-L2, had a second reader, but nobody else has tried them on real processes. The other fixes were tried by models that had not written them, in [one run for the ledger](ledger-tests-for-0.7.0.md) and [one for packets](packet-tests-for-0.7.0.md).
Those runs left out adoption, drains, the web page, failures to store, and a live thief.

## Traps

- A script that starts bare controllers must now call `hitless cluster init`.
- Level 10 compiles tracked files differently. A checker that expects the rules of 0.6.0 for a network file fails.
- Level 10 is released with this commit, so the next change of a format takes level 11. Level 9 should then stop running.
