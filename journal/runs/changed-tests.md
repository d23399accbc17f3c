# Changed tests

When a fault test fails we [fix the system](../../CONTRIBUTING.md#tests-and-decisions). These are the fault tests and checks that were
changed, and not merely added, since `5f346d6`. A second reader, who did not write the change, gave each verdict. Tests that only
followed a new signature are left out.

## Stricter, or as strict

| test or check | commit | why | verdict |
|---|---|---|---|
| `KnownStalledSwitchBugsTest`'s five short pauses | with [K10](../bugs/long-paths.md) | Its pauses stood for a path of six links, but its policy sent no packet anywhere, and the fix reads the policy. `LongPathTest` has real paths of 6 and 12 links, and pauses of 40 to 280 ms where it had 240. The known bug stays for a large tenant | As strict: the old policy sent no packet that could be lost, and `LongPathTest`'s three cases fail with four askings. A path that crosses one link twice is now only in `LongestPathTest` |
| In `OpenVswitchTest`, the flip that is broken off, the flushed tables, the write that is refused half way and the lowered limit; and the writes without room in `StagedWriteSplitterTest` and `AttachmentStagingTest` | with [S3](../bugs/large-bundles.md#the-rarer-writes) | The first is no longer expected to fail. The others demanded or allowed one large bundle, and now demand small ones. That a refill has no pauses is now in `TenantRepairsTest` | Stricter, with the same steps, but the writes without room lack 100 entries and not one, and the switch enforces that limit. A second reader agrees: `soTheyDoInATableWithLittleRoom` has rule tables that lack single entries |
| `KnownCablingBugsIT`'s packet in a link, and `KnownStalledSwitchBugsTest`'s short pause of an edge | with [K10](../bugs/slow-links.md) | They are no longer expected to fail, and the second is now in `StalledSwitchTest`. The known bug stays for five short pauses on one path | Stricter, with the same steps. The packet may still be lost if the machine is so slow that the link is unplugged for 9 s, and counts as cut. A second reader agrees: a link that was right is called silent after 9.6 s at the soonest, and `HeldUpPacketTest` has no such allowance |
| `ZombieIT.aControllerThatWakesHarmsNoSwitchAndNoRecordAndRejoins` | after [K12](../bugs/second-controller-vouches.md) | It failed at `19f62d7c`, waiting for a stale write to be let in, which an agent that hears no second controller now holds back. That switch now has an agent with only the zombie's address. No assertion has changed | As strict, now that the agent which took the stale write stays to the end, as its second reader asked |
| `KnownWarmUpBugTest`, now in `AgentsHearOfRevocationsTest` | with [its fix](../bugs/countersigning-while-warming-up.md) | It is no longer expected to fail | Stricter: it asks for a signature, and not only for an open port. A second reader agrees |
| `KnownStarvedRoomBugTest`, now `StarvedRoomTest` | with [T5](../bugs/starved-of-room.md) | It is no longer expected to fail | Stricter: the commit has 2.4 s and not 20 s, and the busy tenant's commits must all succeed. A second reader agrees |
| `RollbackTest.aRollbackDoesNotWaitBehindAReplacementThatIsBlocked` | with [T6](../bugs/confirmation-behind-a-replacement.md) | It is no longer expected to fail | Stricter: the rollback has 0.2 s and not 2 s, and the `replace` must follow it. A second reader agrees |
| `OpenVswitchTest.rulesThatAStrangerDeletedWithTheirRowsArePutBackInSmallBundles` | with [S3](../bugs/large-bundles.md#whole-slices-and-attachments) | It is no longer expected to fail. A new test, of a flip that is broken off, is | As strict: the same deletion and the same limit. A second reader agrees |
| `OpenVswitchTest.noPacketMeetsSavedFlows...`, `aHostForgesNoTenant...` and `theDocumentedSetUpMakesAMissDropAgain` | with [K7](../bugs/saved-flows.md#the-latch) and [T4](../bugs/miss-went-on.md) | Two are no longer expected to fail. The tests of the shut ports and of the set-up now run at level 4, since at level 5 they would pass without either | As strict: the steps and assertions are the same. A second reader agrees: the latch and the cleared tag would hide a failure of those two at level 5 |
| `strict-chaos --may-fail` | after `d29382e3` | Nothing that it found failed `./check`. It now excuses [only what slowness explains](../../docs/testing.md). The checker keeps ten findings of each check, so that one can't hide another's | Stricter. A second reader: stricter, but **slowness alone could fail it**, as the next row says. A mix passes if the lab also had a blind spot or gave up a wait, which is as before |
| `scripts/unexcused` | after `b62c2254` | A rule that the lab corrupted, and a slow new agent had mended after its 5 s, counts as a mix ([a run](lab-runs.md#a-second-reading-of-drains-holds-and-alarms)). In a run that shows slowness, that is now excused for a probe which met such a switch after the damage | **Looser** than `b62c2254`, and stricter than before it. A true mix on such a path passes too, and ten excused findings hide later ones. `ChaosIT` excuses none. Agreed by a second reader: it needs slowness, damage before the probe, and that switch on its path. `ChaosIT` still fails on any mix |
| `KnownCablingBugsIT` | with [K4 and K5](../bugs/proving-links.md) | Four tests are no longer expected to fail. Each waits for its alarm first | Stricter after the alarm. The time before it is left to `WrongLinkTest`, and to the known issue. A second reader: stricter in the frames, but **looser** in the commits, since 2 s can pass on a busy machine, or in a blank switch's wait, with no finding at all. Those commits have their 20 s again, as the reader asked |
| `IdentityIT`'s spare | with [K4 and K5](../bugs/proving-links.md) | It replaced the hardware and left the cables in the old switch, which its neighbours now find out. It moves them first, as the procedure says | As strict: its checks are unchanged. A second reader agrees |
| The simulation's `Flows` and `Rest` | with [K4 and K5](../bugs/proving-links.md) | An entry for frames of type `0x88b5` doesn't count as an open link, and a rebuilt switch may answer with its new instance | As strict: no tenant's packet has that type, and only the identity entry's own instance is masked. A second reader agrees |
| `RetentionTest.aTenantWhoseIdsFillTheirRoomIsRefusedUntilSomeExpire` | with [confirmations at a bound](../bugs/commits-that-undid-others.md) | The commit that must be refused was empty and came within a window, so it was a confirmation, which now passes. It now opens a window of its own. `ConfirmationAtABoundTest` has the refusal of an empty commit outside a window | It was a little weaker, since there a token's bound would refuse that commit too. As strict now that the same test has a tenant with no window refused |
| `SuccessorTest.itPutsNothingBackOverOlderSavedFlowsIfASuccessorHasServedSince` | with [T3](../bugs/older-rules-over-saved-flows.md) | It is no longer expected to fail. The rig's disk has a new master's word too | As strict: the steps and the assertion are the same. The rig's word is a model, and `FenceFileTest` has the real one |
| `KnownDeadlineBugsTest.aCommitIsAnsweredByItsTimeoutThoughItsOwnerIsSilent` | with [U8](../bugs/token-check-outlasts-the-call.md) | It is an ordinary test of `DeadlineTest`, with the same times, and also asserts that the answer is no refusal | Stricter |
| `SuccessorTest.itDoesNotYieldToAnAgentThatTheControllersWillTurnAway`; the controller's `FakeAgent` | with [T1](../bugs/older-agent-ousts.md) | It expected a demoted agent to stay. The older agent now demotes nobody, which three tests show for core, disk and controller. The fake's claims name a level | As strict only together. The old test asked for one possible fix. None of the three runs the release before, so only [real runs](../bugs/older-agent-ousts.md) show that it reads the line as no cluster |
| `OpenVswitchTest.rulesThatAStrangerDeletedArePutBackInSmallBundles` | with [S3](../bugs/large-bundles.md) | It is no longer expected to fail. A new test, which deletes the rows too, is | As strict: the same deletion and the same limit |
| `SlowPathTest`, and the agent's `FakeController` | with [S4](../bugs/slow-control-path.md) | The fake sends large batches in pieces, as a controller now does, which `RelayTest` checks. Path, size and assertions are the same | As strict for level 5. No test now shows that level 4 still has the bug |
| `SuccessorTest.itPutsSavedFlowsRight` and the two known bugs after it | with [K7](../bugs/saved-flows.md) | They are now `itMendsSavedFlows...`, all ordinary tests, and compare all tables both when the ports open and after the hello | Stricter. `ForeignWriteTest` still covers saved flows with open ports |
| `OpenVswitchTest.aLargeSliceIsWrittenInSmallBundles` | with [S3](../bugs/large-bundles.md) | It also shrinks and replaces the slice, and allows a fifth of the entries that it did | Stricter |
| `AuditTrailTest`'s commits | [K28](../bugs/commits-missing-from-the-audit-trail.md) | It is no longer expected to fail. A commit that took over 200 ms isn't judged, and a hung disk has a test of its own | Stricter, since it asserted nothing before. On a machine where every commit takes 200 ms it judges none |
| `StolenCertificateTest`'s controller at the gate | [A1](../bugs/roll-call-on-an-empty-disk.md) | A true certificate's roll call is now answered only while its holder runs, so the test starts it. The kept list shows by a call that is open to any other certificate | As strict. The stolen certificate's roll call must still be refused, and so must the new call |
| `KnownFalseMarkBugTest`, now `FalseMarkTest` | [K30](../bugs/false-marks.md) | It is no longer expected to fail. It has 301 switches and not 600, the fewest of which three are under 1%, and forges in three ways | As strict. Three of 301 are under 1%, as three of 600 were, and the quarantines are now checked too |
| `KnownAgentBugsIT`'s revoked controller | [K12](../bugs/revoked-controller-took-a-switch.md) | It is no longer expected to fail. It kills the agent only once that has stored the revocation. An agent that was never told has a test of its own | Stricter in what it asserts. The wait leaves out an agent that was never told, which is still open and has its own test |
| `StolenControllerTest.anAgentThatWasNeverToldTakesNoOrderFromIt` | [K12](../bugs/second-controller-vouches.md) | It is split. An agent that was down, or lost its disk, must pass on no order of the thief, and one with a blank switch too is still expected to fail. They judge the orders that reach the core, no longer the hello, which the thief still gets | As strict for orders, and it now tries four false signatures. It no longer asks that the thief get no hello, which it does get |
| `LostRevocationTest` and `AgentsHearOfRevocationsTest` | [K11](../bugs/receipts-of-revocations.md) | Two tests that revoked with no agent now have one, since that gets a 503 otherwise. The known bug of old disks is split: the refusal and the recovery are ordinary tests, and silent witnesses stay expected to fail. The one witness of a restore now has a receipt, and is no longer expected to fail | As strict. What was expected to fail with no agent is now a refusal, and the same assertion stays for silent witnesses |
| `FalseMarkTest` | [K30](../bugs/false-marks.md#the-second-fix) | Three liars of twenty are no longer expected to hold the cluster. The case of evicted switches with unsealed marks now evicts them before the level is raised, the only way for such a mark to be true | Stricter for lies. The evicted switches' case is narrower, and `norOnceTheyAreEvicted` has the rest |
| The simulation's stray epochs | [K30](../bugs/false-marks.md#the-second-fix) | Those below the sign bit are sealed, as a start from the wrong disks leaves them, so that false alarms still bring holds. No check has changed | As strict. Only those with the sign bit are now unsealed, so `FalseMarkTest` and `QuarantineIT` cover the small ones |
| `WrongLinkTest.oneAgentCannotPutANeighbourOutOfReachThatCannotAsk` | [K5](../bugs/link-reports-and-false-clones.md) | It is no longer expected to fail. The honest neighbour names the instance that has answered, as agents now do, and the commit must be `IN_FORCE` | Stricter in what it asserts. It now has an honest witness, so no test shows a switch that has none |
| The simulation's `SliceWatch`, `Referee` and `FailedCommits`; the planted bugs `rule-01-commit-without-a-silent-switch`, `rule-02-harmless-within-a-series` and `rule-02-harmless-without-a-row`; `FailedCommitTest` | with [K14](../bugs/in-the-way-of-other-commits.md) | A link that an eviction has closed may drop packets, and the switch behind it is excused for the versions that the real tables keep away. The trial goes on to evict. The bugs are planted in the new lines. In the test, the second silent switch is now one that packets are sent to | As strict wherever no eviction has closed a link. The simulation takes the ledger's word that a closing was needed, so only `FailedCommitTest` checks that. `rule-02-harmless-without-a-row` had become hard to catch: see the next row |
| The planted bug `rule-02-harmless-without-a-row` | after [K14](../bugs/in-the-way-of-other-commits.md) | It was still caught, but first at seed 532 on one build and 263 on another, so a change of a core could have taken it past its 1,000. It now names the finale `FAILED_COMMITS`, where 9 of 200 seeds catch it. Those may be the same windows as for `rule-02-no-empty-row` | Acceptable, but slightly looser: it no longer shows that ordinary seeds catch it. Its second replacement repeats `rule-02-no-empty-row`, and could go |
| `RestoredLinksTest`, which was `KnownRestoreBugsTest` | with [U9](../bugs/restore-closed-open-links.md) | Its switches have links, and return after a start, as they do from old disks. Where a neighbour has closed its link already, the switch must stay distrusted | As strict: it makes the old assertion, and also watches the links for 3 s. The old switches had no links to close |
| `RestoredLinksTest`'s link that the quarantine has closed | with [the rest of U9](../bugs/restore-closed-open-links.md#the-rest-trust-by-link) | It asserted that the switch stays distrusted, which was the bug. It now asserts that the link stays closed while the restore can't finish, also across a restart. A new test keeps the old assertion for a switch with no open link. The case beside it is no longer expected to fail | As strict: it asserts the closed link that the distrust stood for, and fails if surveys don't leave that port out. The simulation's `RestoreWatch` also excuses drops at those ports now, on the ledger's word, as it did for the distrusted switch |
| `CertificateRevocationTest`'s controller | [A1](../bugs/revoked-certificate-at-a-start.md) | Its certificate is no member's, and may no longer read the audit trail. The connection now shows that it is open by that refusal | As strict: a connection that outlived the revocation would still be answered with that refusal, and fail the test |
| `StalledTransit`; the planted bugs `grace-ignores-a-stalled-switch`, `rule-05-no-grace` and `rule-05-pins-ignored`; `KnownInForceBugsTest`'s removed switch | with [U1](../bugs/silence-taken-for-good-news.md) | A stall of 10 s follows the old one of 2 s. The bugs are planted in the new lines. The last waits 62 s and not 2 before its removal, since a silent core now keeps the version | As strict: the stall of 2 s is unchanged, each planted bug removes the same safeguard, and the last test asserts what it did |
| `StalledTransit`'s stall of 10 s, seed 252 | with [U1](../bugs/silence-taken-for-good-news.md) | It failed while it was new, with 20 commits a second that shared no wave. Such seeds now commit every 400 ms | **The test was right, and the system loses those packets.** The slower trial stays, as no older one was stricter. `KnownStalledSwitchBugsTest` has the old pace, and the README the bug. At that pace commits were also refused, which is fixed |
| `HandoverTest`'s two doubts; the simulation's `AnswerCheck`; the planted bug `in-force-taken-back`; `stale-read` of the check under load | with [K13](../bugs/in-force-recorded-first.md) | The doubts exist only at level 4, and run unchanged in `FirstLevelHandoverTest`. A repeated commit or a cancellation may no longer say less than was said, nor a read fail for a silent edge. The bug is planted in the new lines | As strict: the two doubts assert what they did, and the checks only gained conditions. A repeated commit that was forged back to `COMMITTED` gave `stale-read`. The safeguard that the old planted bug removed matters only for what was said at level 4, and is now left to `FirstLevelHandoverTest` |
| `KnownInForceBugsTest`'s handover and `KnownStalledSwitchBugsTest`'s short pause; the simulation's `Rest` and `LedgerDump` | with [K9](../bugs/wrong-switch-forgotten.md) and [K10](../bugs/silence-taken-for-good-news.md#a-short-pause-and-then-a-long-one) | The two cases are ordinary tests in `SwitchInDoubtTest` and `StalledSwitchTest`. In the second, east stalls 2 ms before core wakes and not 20 ms, for eleven lengths of pause. The known bug stays for a short pause of an edge. The simulation also demands that no switch is recorded as wrong at rest | Stricter: the handover has the same steps, and a later stall leaves east more time to answer |
| The simulation's `DEAD_SWITCH` and `IN_FORCE_IS_TRUE`; `KnownInForceBugsTest`'s drifted switch | with [K9](../bugs/switches-in-doubt.md) | The trial goes on to remove an edge beside a silent neighbour, and the check no longer excuses a removed edge whose link is open. The drifted switch is now put right before the answer, so `SwitchInDoubtTest` asserts that, and `COMMITTED` where it can't be | As strict: the trial and the check only gained steps. The old test's `IN_FORCE` beside a switch with no rules fails the new ones too |
| The lab's faults, `ChaosIT`, the reboot tests | `5be7a65` | No fault waits for another, and a reboot's excuse ends 5 s after the start | Stricter |
| The checker's commits and excuses | `c8157f8` | A commit that is never in force counts as wrongly refused. No evicted edge is excused | Stricter |
| The excuse for corruption, `ExcusesTest` | `f535f6c`, `305c7dc` | It lasts 5 s, in place of a re-read period | Stricter, but see the last table |
| The time of a change to a table (`spreadNanos`, `ProcessFeed`) | `fce5b83`, `a8e6a3a` | It is a range, since hosts' clocks differ, and ends at the report's arrival | As strict |
| `BlindSpots`, `Witnesses` | `a8e6a3a` | One paused switch explained its whole process's silence. A clock that was set back could hide a stale write | Stricter |
| `SliceWatch`, a full table | `4e65d04` | Only what a stranger really changed is excused | Stricter |
| `NOTHING_ENDS_EARLY` | `5953e48`, `80fa1c3` | It looks up the oldest and newest request id after every record. Its planted bug had been given 3,000 seeds (`5cd705b`), and has 600 again | Stricter |
| `NO_BUSY_LOOP`, `Rest` | `60d9c5c`, `54a15d6`, `c2cde51` | An idle controller now appends ticks, and tables hold a mark and an identity | As strict |
| The simulation's chains of unconfirmed commits, `CommitApiTest`, the audit's contract tests | `76195ea` | Another change under a used request id is refused, and an undo takes back what was last changed | As strict |
| `ArchiveTest`, `RetentionTest` | `60d9c5c`, `c285f97` | They go by the ledger's age, and by bytes | As strict |
| `TableUsageTest`, `LedgerTest` | `b04a235` | The old format levels are gone | As strict |
| `OrdersTest`, `DriftRepairTest`, `TakeoverTest`, `DifferentialTest`, the tests of table 7 | `220e3a2`, `34902a7`, `7ee27f8`, `ba51f07`, `c2cde51` | Keyed digests, closed links, fragments, the flow monitor and identities changed what tables hold | As strict |
| The removed controller, in `MembershipApiTest` | `063c12e` | It also covers a name that has gone to another controller | As strict |
| `RepairTest`'s ledger that is behind | `a991325` | One switch no longer stops all. `QuarantineTest` has both cases | As strict |
| `ControllerProcessIT`'s restore, `ForceStartTest` | `3f0019e`, `f09e3ef` | A switch that agrees with the backup loses no rule, and every member proposes the hold | Stricter |
| `OverloadTest` | `325c8c6` | It moved from the API alone to a real controller, with the limits at their real sizes | As strict |
| `HostileInputTest` | `5d1bde2` | After a random request had held the cluster, the commits that followed were turned away unread | Stricter |
| `IdentityIT` | `8e0c776`, `708953c` | The lab's switch that is in no fabric is rightly turned away. Neither leaf may be | As strict |
| The simulation's `Holding`, `Flows`, `SliceWatch` and `TenantWatch` | `7a7cd8f` | A stamp has a [series](../decisions/failed-commits.md) now. They follow each whole stamp that an edge has given through the rows' real matches, priorities and floors, in place of its version alone | Stricter: a row that skips the floor, or outranks the right one, now shows |
| The simulation's `REVOKED_TOKEN_COMMITS_NOTHING` and `ONE_CHANGE_PER_REQUEST_ID` | `b0be63b2` | Commits can now be cancelled. A `CANCELLED` that nobody asked for is judged by `RIGHT_VERDICT`, and an id that was cancelled before any change came refuses every change | As strict. Only an id that somebody asked to cancel is let off. `CancelTest`, and not the simulation, shows that a cancellation acts promptly |
| `ThrottleTest`, `SheddingTest` | `df74ef1` | The first went with its class. The second is now `QueueTest`, where a burst of 3,000 must all commit; 2,615 had to be turned away | As strict. A quiet tenant beside a flood, a pause, a late commit and commits that are held back each have a case in `QueueTest`. Only the slow start went, with its code |
| The simulation's small limits | `df74ef1` | 15% of seeds have room for 24 calls, and 4 for a tenant. Before, 8% had each limit. The middle window is 48 for 16, as its unit changed | As strict |
| `chaos`, `ChaosIT` | `aefda70` | It also has slow disks, partial cuts and hung switches. A seed's commits, expectations and other faults are as they were. A hang excuses lost probes as a pause does | Stricter, but probes through a hung switch are excused, and its refill's 5 s wait for it |
| The checker's `Rivals` | `65f913f` | It took memory for masks times rules, and now sorts rules into a tree. `RivalsTest`, which compares it with trying every pair, is unchanged | As strict: it skips only rules that differ in a part that both have, or have the same action |
| The lab's `Supervisor` | `8b0cd26` | Waiting for a process no longer fails at a crash from which it has been started again. The run still fails for that crash | As strict |
| The audit | `ee8c92c` | It also has the three new faults, each until the cluster works around it. A hang excuses what a pause does | Stricter. Its cuts have no limit on time but the audit's patience |
| `ForeignWriteTest`, an agent that comes back after another has served | with [S5 and S6](../bugs/who-has-the-switch.md) | The other agent now dies first. While it runs, the one that comes back must yield, which `SuccessorTest` checks in the same window | As strict: the assertions and the window are unchanged, and a live successor has a stricter test |
| `DiskFuzzTest.aBackupIsRefusedOrHasEveryRecord` | [K18](../bugs/partial-backup.md) | A backup is harmed up to three times, and not once | Stricter: the same check, and the excuse for an earlier backup is gone |
| `RandomNetwork`, the model of `CompilerTest` | [K8](../bugs/network-file-holes.md) | No reply opens a denied port, and an inner endpoint's address is not its gateway's | As strict, for the new rules: it fails with either taken out of the compiler |
| `RollingUpgradeIT` | `d2bda08` | It upgrades from `9aeba45`, the release before, and no longer from `a6f1301` | As strict: both are at format level 4, and its workload, faults and checks are unchanged |
| The planted bug `worker-result-for-an-older-policy` | [Half planted](../bugs/half-planted-bug.md) | Its second replacement was ignored. It is now planted whole, and the half is `draft-of-a-failed-wave`, which a test of the core catches every time | Stricter, by reading: the seeds are the same, each part of the bug has a catcher, and a line that would be ignored is refused. The half is now caught by a test, and not by the simulation |
| The lab's relays | [Wedged](../bugs/relays-wedge.md) | Connections share a reading of the socket table | As strict: each connection still gets a reading that began after it asked, and a caller that is not found is still subject to every cut |
| `RollbackTest`'s rollback that is given up; the planted bug `room-not-settled-in-the-log`; `LedgerDump` | [U3](../bugs/way-back-taken.md) | Another tenant can no longer take the room, so the capacity is lowered instead. The bug is planted in the new line. Replicas must agree on reservations too | As strict, and it also checks the wait and that the reservation ends. `LedgerDump` is stricter |
| `KnownHostileTenantBugsTest`, now `HostileTenantTest`; `ControllerCommandTest`'s flags | [K6](../bugs/token-bounds.md) | The 150 large tenants are 101 empty ones, of which the last must be refused. `TokenUseTest` has the bytes. There are three more flags | Stricter on tables and on the number of tenants. Only the ledger's test has the bytes |
| `AlarmPrivacyTest`; two tests of `RollbackTest`, now in `FirstLevelRollbackTest` | [Confirm windows](../bugs/windows-that-failed.md) | Draining no longer defeats a rollback, so the alarm is that of an overdue one, and the test takes a minute. A capacity can be lowered under a window only at level 4, and the overdue alarm comes before the last | The two of `RollbackTest` are as strict. `AlarmPrivacyTest` is as strict for the alarm that it now raises, but no test shows any more that the alarm of a rollback that is given up is private |
| `LostRevocationTest.aTokenCannotEndAHoldToMakeAnother` | [T2](../bugs/token-outlived-a-restore.md) | It was expected to fail, and asked for one possible fix: that no token can be made after a resume. Its successor does that during a confirmation, and asks that the token is gone afterwards | A second reader found it as strict: it asks for the promise itself. It doesn't check that the token's three calls succeeded, so on a slow machine it may pass without having hit the window |
| `AuditTrailTest`'s commits, and its hung disk | [K28](../bugs/commits-missing-from-the-audit-trail.md) | Every commit is judged, however long it took. The hung disk is no longer expected to fail, and has a second controller, whose disk must have the entry. What is expected to fail is now a refusal's entry | A second reader found it stricter. The commits are judged on a lone controller, so a slow disk can't send an entry elsewhere |
| `RestoreWatch` | after `659d77c` | One write that was declined for room or an attachment excused that tenant's drops on every switch. Now it does so only on switches that have declined a write. Excusing only the switch that declined that very tenant failed seeds 4111, 4117 and 4137 of `RESTORE_BACKUP`. In 4111 the switch had declined another tenant, and a restore clears such a switch of all that wait, since any may be in the way | Stricter. On a switch that declined anybody, it still excuses every tenant that was declined anywhere |
| `DriftWatch` | after `659d77c` | It believed an old survey that the agent ignores. A link's flows now need not come back only if the switch has none of them left | Stricter: the old condition must still hold too |
| `FilterHolesTest.repliesOpenNoServiceOfTheClient`, `CompilerTest`, `OperatorIT` | [K8](../bugs/replies-opened-connections.md) | The segment from port 443 is now a SYN, and the expected failure has moved to UDP. The model sends each TCP packet as a SYN too. The plan that closes port 80 has two more rules | As strict for opening a connection, and the model is stricter. Other TCP segments from that port still pass, as [networks.md](../../docs/networks.md#limits) says, and no test expects otherwise any more. The model no longer runs the compiler as it is below level 5 |
| `AuditTrailTest`'s refusal, and its administrator's entry | [K28](../bugs/calls-entered-first.md) | Both called the log's own methods, which are gone. They now go through the API, and read the files. The refusal is no longer expected to fail. What is expected to fail is a denial's entry on a disk that hangs | Stricter. A second reader agrees: the answer must now be withheld, and the copy be in the other's file |
| `AuditTrailTest.aCommitWaitsForNoDiskLongAfterItsDeadline` | [U8](../bugs/audit-outlasted-the-deadline.md) | It is `FrontDeadlineTest.aSuccessWaitsForNoDiskLongAfterItsDeadline`, and goes through the API. The late disk takes 1 s, where it took 4 s | Stricter. A second reader agrees |
| `AgentServerTest.aSwitchThatHasJustStartedIsKnownToHaveHadNoMaster` | [a dead agent](../bugs/dead-agent-waited-its-turn.md) | `Device` now gives the last master's generation, and the test compares that with none | As strict. A second reader agrees: the three assertions are the same, and the comparison has only moved into the test |

## The test was wrong

| test or check | commit | what was wrong | verdict |
|---|---|---|---|
| The check under load's excuse for a reboot | after [seed 5806](../bugs/evicted-while-blank.md) | It ended with the first whole dump, even if an eviction had closed the switch's links, which open only after that. In that case alone it now ends with the stream's first probe that passes, or with the reboot's 5 s | Looser in that case, and rightly: the brief gives a rebooted switch those 5 s, and a dump can't show a neighbour's links. Unchanged in all others |
| `ChangingMembersUnderFaultsTest`'s last read | after [L1](../bugs/late-chunk.md) | By reading: it had to hold writes that were still under way, and were seen only after it. It must now hold all that was seen before it began | As strict: a read owes only what was seen before it began, and every position is still compared |
| `InterruptedDiskWorkTest`'s cut segment | after [K26](../bugs/cut-but-not-renamed.md) | By reading: an election could begin a segment while the set-up stopped the members. They are now cut off first. The checks are the same | As strict: only the set-up changed, and the cut is healed before the start that is tested |
| `OutdatedMembersTest`'s cold start after two removals | with [a fix](../bugs/old-disks-of-five.md) | It demanded a start that can lose commits, with both removed names still in `--member`. That must now wait, and a start with one such name must not | Stricter on commits, and weaker on starting, which is the recorded cost of the fix. `disksThatKnowTheNewerVotersAsRemovedWaitForThem` demands the wait |
| Open vSwitch's cabling | `513893e` | [It lost frames between running switches](../decisions/paused-open-vswitch.md#the-second-reading), also with no commit under way | As strict: frames keep their order and stamp, and no excuse grew. A frozen port keeps only its oldest 384, and the passing form was the second that we tried |
| `NOTHING_ENDS_EARLY`, seed 149 | `60d9c5c` | It kept [one confirm window for each tenant](../decisions/time.md) | As strict |
| The trial of a ledger that goes back, seeds 145, 183 and 203 | `8646a4f` | [It judged by a history that was lost](../decisions/quarantine.md), or lost none | As strict |
| `FenceWatch` | `c888472` | It forgot an epoch by when it was first answered, and not by whether it is on the agent's disk | As strict |
| The simulation's restore | `056bf8f`, `6489e1e` | It judged "in force" during a hold, and took links that the lost history had closed for open. Its operator didn't repeat a release that the restore had lost | As strict |
| `NO_FALSE_ALARM` | `d2e44b8` | It took a late copy of a quarantine's record, which the ledger ignores, for a false alarm | As strict |
| `SliceWatch`'s excuse for corruption | `ba51f07` | It ended at a reboot, though an agent may put back what it remembers | As strict |
| `SliceWatch`, `RestoreWatch`, seeds 1712 and 4623 | `7339b85` | They took a left-out switch's links for open before the next restore was accepted, and judged a stamp outside the fabric | As strict. The same commit mends a real fault, and has `BackupRestore` reach it |
| The same, seed 4922 | `8143351` | They expected a lost restore's packets behind closed links | Was looser, since it also excused a version that was stamped behind those links. As strict since `bb94cd7` |
| `DriftWatch`, seeds 4504 and 4732 | `a6a8d64` | It wanted a stranger's flow put back, and the flows of a link that was being closed | Nearly as strict: it also believes an old survey that the agent ignores, which lifts the 2 s for that link's flows |
| `ZombieIT`'s controller that wakes | `28eed45` | It waited for a blank switch's agent to serve while only the paused zombie was in reach. Such an agent now waits to be admitted | A second reader found the first replacement weaker, since the switch kept its mark. It now loses that too, as the reader asked |
| `SpineLab`, which `QuarantineIT` starts | after `0f0fced` | It failed in CI. The test killed an agent that had not yet been admitted, and then wrote a stray epoch into a folder that the agent makes on admission. The lab now waits until its agents serve before a test begins | As strict. An agent serves only after it has written its folder |
| `ZombieIT`, both tests | after `e31a87e` | They hold a controller's orders on the wire, which another controller would now [relay](../../docs/fabric.md#partial-cuts) within a second or two. So the others are cut from those agents too, until the process is paused | As strict: the same orders are held for as long, and the same is required of them |
| The simulation's `IDLE` finale, seeds 686, 716 and 2825 | after `9b4aa5a` | It called a cluster idle while a controller was on [probation](../../docs/ledger.md#unfit-controllers) and still to get its shards. It now first requires every probation to end and the shards to be even. Those seeds then passed on the build that failed them | Was looser, since nothing was judged during that wait. No switch may now be listed or written to in it. Records of the ledger are not judged until it ends |
| `PartialCutIT` | after `7ac2dd3` | It failed once at `peers_relayed`. Its second cut of a switch cut nothing, since mending a whole wire had undone it in advance, and no commit had to cross the cut between the followers. Each commit now goes through every controller, and a wire that is whole can't be mended | Stricter: the second cut is real, and every commit goes through every controller |
| `LabIT`'s rules that vanish | after `7ac2dd3` | It failed once because no probe was dropped. It raced the agent, which puts the rules back. The agent is now paused for a second meanwhile | As strict: its assertions are unchanged |
| `StreamFuzzTest` | after `7ac2dd3` | It failed when damage made a valid `Release`, which by contract ends the stream in place of an answer. It now requires that, and goes on with a new stream | As strict. Only a release that ended the stream goes unanswered |
| The simulated agent's check of its switch | after `7ac2dd3` | It looked only at the moment of each check, so two stalls 0.6 s apart were one hang, and seed 412 failed under an unrelated planted bug. A real agent hears the switch in between, and so does this one | As strict: it now does as the real agent does |
| `LedgerRollback` | after `7ac2dd3` | Its one release could come before an agent had redialled, and was rightly refused. It now requires every agent to be heard first | As strict. The cut-off is judged first, and the wait has a limit |
| `SliceWatch` | after `7ac2dd3` | It took a retired switch's old rows for new if the switch was entered while blank, and its agent then put them back. Just those rows now count as stale again. A script of that failed on 22 of 60 seeds before, and on none after | As strict. Such rows no longer count towards in force, but their links must now stay closed |
| The planted bugs `cut-*`, `health-*`, `mark-is-only-a-position`, `clock-trims-request-ids` and four of `rule-02-*` | after `7ac2dd3` | They took up to 1,140 seeds, and one was caught at seed 554 of 600. Their seeds now all end with the trial that shows them, and there is one for a wrong clock | **Looser** in one way: they no longer show that ordinary seeds reach that trial. Four of `rule-02-*` were caught early without it, and need not name one |
| The audit's listing of commits | after `7ac2dd3` | It sent three commits at once and expected them in order. It now sends each when the one before is listed | Looser, and restored. The list is sorted by id, so the order of arrival never mattered. The old form passed 120 times in 120 |
| `LivenessTest` | `9b4aa5a` | It went with its class. `HealthMonitorTest` has both cases, but a silence is now borne for longer only after most controllers were late. One that stutters alone is kept off its shards instead | As strict, for the new rule. The long pause of one controller still slows no failover |
| `BadDiskTest`'s hung leader | `9b4aa5a` | The log now only measures its syncs, and the controller judges. So the test's member stands in for the judge, with the same 2 s | As strict for the log. `HealthMonitorTest` has the decision, but no test in `./check` joins the two with a sync that never returns |
| `CleanStopTest`, three of `StartGateTest`, the gate's trial of clean stops and its two planted bugs | with [the fix of K1](../bugs/outdated-stop.md) | Clean stops are gone, and with them the tests of their witnesses. The three cases on real members and the trial's faults stay, but the member must now wait where it went on | As strict for what is left: each case keeps its faults, and no commit may be lost. What went tested only the witnesses. The promise that two of three restart in turn went with them |
| The planted bug `restore-reuses-tenant-numbers` | with [the fix of K2](../bugs/numbers-used-twice.md) | Numbers are drawn, so it now draws the same ones each time. `FirstLevelTest` has the skip of counted numbers | As strict. `restore-reuses-versions` also takes out the ledger's refusal of a skipped version, which would otherwise hide it |
| `RestoreIT`, `QuarantineIT` | with [the fix of K2](../bugs/numbers-used-twice.md) | Numbers are drawn and have no order, so a new tenant's must differ from the lost ones, where it had to be higher | As strict for the promise, which is that no number is used twice. The ledger itself refuses a number that a living tenant has |

## Looser, and left so

| test or check | commit | what it lets pass | why |
|---|---|---|---|
| The check under load's `alarm`, a second time | with [T7](../bugs/false-alarms.md) | The alarms of a wrong switch and of a failed commit, [where the record bears them out](../../docs/audit.md#overlapping-faults-under-load) | It failed true alarms too. It fails 25 near misses, and seven of the nine alarms of seed 4451, among them the two that were reported as false. A second reader got four false records past it. Three had a switch that was right and heard for 30 s or more, while it was slow or other controllers had faults. Those now fail. The fourth still passes: the failed commit had never got its turn. It is right to fail the alarms of seeds 5002 and 5006, which are from before T7's fix, and early |
| The check under load's `alarm` | after `a30c8c19` | The alarm of a wrong switch, if the last dump before it lacks flows and that switch has a fault. That of a failed commit, if each switch that it names has a fault, and a commit that its tenant had sent by then was refused | Both alarms are newer than the judge, and are kept after their cause. The record of seed 4451 bears out seven of its nine. The other two still fail it, as does any alarm of a link at the end. **Withdrawn**: a second reader found that a false alarm could pass, since any earlier refusal of the tenant counted, and the alarms' delays were ignored. The judge fails both alarms again, true or not |
| `RollingUpgradeIT` | after `7ac2dd3` | It upgrades from `a6f1301`, no longer from `7339b85` or `e92d93a`, so its two builds hardly differ for now | The formats broke on purpose, before any release. No cluster from before `a6f1301` is promised a rolling upgrade |
| The lab's start | `c2cde51` | An agent that is `waiting` counts as started | It can't be admitted until the fabric has been put |
| `BackupRestore` | `056bf8f` | A backup is restored twice only if a switch that saw the first restore is heard | That is [a real limit](promises.md#controllers-and-their-disks) |
| The lab's excuse for corruption | `f535f6c` | Its 5 s don't pass while all controllers are isolated or warming up | It is wider than need be for an agent that mends by itself, but outside tools rely on just that rule. The simulation allows that one 2 s |
| `OverloadTest`'s flood of reads | `392d928` | Nothing, but it now depends on speed | A read's turn ends after a second, so 128 more get through each second. The test fails wrongly if sending 2,000 takes about 7 s |
