# Starts, holds, members and revocations of 0.7.0 on real processes

A model that wrote none of this tried to break it at `b0695e23`, and read the tests that had changed since `6bacc579`. The machine's load was 60 to 220 on 32 cores, so no time below is a measurement.

## What was promised

The sources are `ledger.md`, `security.md`, `fault-model.md` and the changelog.

1. No acknowledged commit is lost, no version's number is given twice, no read lacks an earlier commit, and no refused commit takes effect.
2. Only `cluster init` founds a cluster. It waits for a silent member, is refused by a cluster in use, and has no later effect.
3. A restart of processes is not held. A start that most voters can't prove is held, across restarts, until every switch is heard or evicted. Meanwhile commits and reads get a 503.
4. One switch that knows of a lost commit keeps the hold on, and newer disks then bring everything back. Beside the disks of a wrong start, a newer one waits for a choice.
5. A forced start needs every waiting controller, and ends in a restore.
6. Members change without loss, and a cluster goes down to one voter only with `--lone-controller`.
7. A revoked token stays revoked on old disks. A controller's revocation is answered only once every other voter has it.
8. All of that which level 9 has also works beside 0.6.0.

## What was found

**A controller's revocation was answered while a voter lacked it.** This breaks promise 7, and [is fixed](../bugs/second-controller-vouches.md#every-cluster-of-two-or-more). The test of K12 that had been deleted relied on that promise.

**Disks from before the raise are not held (4-L2).** This breaks promises 1, 3 and 4. All three controllers went back to disks of level 9, with one of two switches silent. The other showed a sealed mark of level 10 and was quarantined, but nothing was held until the second was heard.
In those seconds 200 answers lacked an acknowledged commit, and two commits were answered `COMMITTED` that were gone once the newer disks were back. Copies that are made just before an upgrade are likely old disks.
It is not fixed. A controller could propose a hold, which 0.6.0 can replay, as soon as one sealed mark names a level that the ledger lacks. That would leave the time before the first such switch is heard, and to close it this release would have to wait at level 9 too, without a record. `ReleasedLevelTest` has the test that is expected to fail.

The first half was built afterwards (`QuarantineRecorder.showsLostRaise`), and tried only in that class, not on real processes. The wait for silent switches is still open.

**A switch's `epoch` falls during a hold (4-L1).** The outside checker reported `switch-epoch-fell` six times, each in the hold after a loss of power, and for an agent whose disk was old or empty. Outside a hold such an agent counts as unreachable until its survey (U6).
0.6.0 showed it as it is during a hold too, but had no hold after a plain reboot. It is not fixed. Nothing tells such an agent from one that has only restarted, so the same rule would call every switch unreachable after a loss of power, just when an operator must see which are missing.
The fence doesn't suffer, since a held cluster writes nothing. `SwitchStatusTest` has the test that is expected to fail.

**A client that hears only one of its addresses waits 5 s** before it sends its token, if the others are silent rather than refusing. With two addresses and one controller paused, `status` took 7.3 s, and 0.6.0's took 2.8 s. That is the price of asking about revoked certificates, and `security.md` now says so.

**`cluster remove` goes down to one voter although an absent agent lacks `--lone-controller`.** It can ask only those that are connected. That agent then takes no order until it is given the option, and `cluster status` had no alarm for it within 10 s.

## The runs

The first is the outside checker. The others had real controllers in network namespaces of their own, each with its own `/dev/shm`, and two built-in switches. Five clients committed and read at random controllers throughout, and their record was checked against promise 1 and the tenants' histories. Each was run once.

| run | what it did | result |
|---|---|---|
| Outside checker, seed 701 | 72 faults in 150 s: kills, losses of power, old and empty disks of controllers and agents, cuts, reboots and evictions. It judged 830 commits, 2,490 reads, 602 calls with a revoked token and 90,671 probes | **Failed** with `switch-epoch-fell` (4-L1) and `alarm`. Each alarm was the hold of an unproven start after a loss of power, which that checker doesn't know. Nothing was lost or mixed. Most commits had no outcome, since faults overlapped |
| Three controllers | Founding, a restart of all, two old disks beside a running third, a reboot with a silent switch and a confirm window, a restart in the hold, an eviction, old disks whose only witness was silent, newer disks, a forced start, a removal and a restore | Passed, with 134 commits and 461 reads |
| One, two, and one again | A restart, a reboot, an old disk, an empty disk that was forced, an addition, one of two rebooted and then emptied, and a removal | Passed, with 339 commits and 995 reads |
| Beside 0.6.0 | A reboot, empty disks and a forced start of mixed controllers at level 9, a token with ports, the raise, a replay, and disks from before the raise | **Failed** in the last step (4-L2). The steps before it passed |
| Five controllers | Three old disks with the other two behind, one newer disk beside four of the wrong start, the revocation of a voter that was off, and its removal | Those steps passed. The run met its time limit, so **its record was not judged** |
| Three controllers | A token's revocation, then old disks on all, and a restore | The token never worked again, and the hold stayed |

Two steps did nothing, since the scripts gave `--timeout` to commands that lack it. One was the revocation with two of five voters down, so only `MembershipApiTest` has shown that hole and its fix.
Not tried: Open vSwitch, failures to store a term or the members, and agents or clients that meet a thief.

## The changed tests

| what changed | verdict |
|---|---|
| `LostRevocationTest`'s two cases of old disks now run at level 10 | Looser: nothing tested through the API that tokens wait for an agent at level 9. Restored |
| `AdminCallOutcomesTest` keeps outcomes for a day | Looser: level 9 must forget them exactly as 0.6.0 does. Restored |
| `FalseMarkTest`'s switches of another cluster now follow an unproven start | Looser: level 9 holds without one. Restored |
| `QuarantineWatch` excuses the hold of an unproven start | Looser: it also overlooked a false hold that began during that one. Mended |
| `RevocationPollTest` lost its case of K12, for one in `MembershipApiTest` | Looser: the new one missed the hole above. It now has that case |
| `OldDisksTest` and `SilentEdgesAfterColdStartTest` run at level 9, and K2's case went to `UnprovenStartTest` | As strict for level 9. At level 10, no test has `baseTag` tell a lost version from a new one after an eviction |
| `CutOffWatch` excuses closed links after an eviction in that hold | As strict: only links to a switch that is both evicted and distrusted |
| `StolenControllerTest` starts most agents with `--lone-controller`, and no longer counts voters | As strict: those agents obeyed one controller before too, and the cases of a thief use wary agents |
| `OutdatedMembersTest`'s L10 and 3-L1 demand an unproven start, and not the commits | It follows the fault model. `MembershipApiTest` has the receipt that keeps the hold on |
| `LostHistoryTest` also accepts a wait for a choice | Narrowly looser: a third outcome, in which the gate must be shut |
| `StartGateTest`, `OldDiskTest` and `LostHistoryTest` force every waiting member | As strict: that is the new rule, and the refusal is tested |
| `StolenCertificateTest` lets the thief's roll call be answered (A1) | As strict for what is promised: the gate must stay shut |
| `QuarantineTest` and `RestoredLinksTest` use sealed marks | As strict |
| `DiskFuzzTest` and `AuditTrailTest` lost their marks of known bugs | Stricter |
| Cases of levels below 9, of a witness before 0.5.0, of K5 and of `hasSilentLeftovers` were deleted | Their subjects no longer run |
