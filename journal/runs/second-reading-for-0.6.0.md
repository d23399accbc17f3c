# A second reading of the changed tests and the arguments, for 0.6.0

A model that wrote none of this read the changes from `a963ec6e` to `c3cfafb1`. It ran nothing, so the fixes that it names are untried.

## Changed tests

| what changed | verdict |
|---|---|
| `FrozenMessagesTest` was skipped while level 9 had no checksum | As strict, once mended: the next commit pins that level |
| `ChaosIT`'s new run beside other labs | **A bug could hide.** Any failure passes as U7, even a lost commit, but for three kinds of violation. With no report it asserts nothing. The first run is as strict |
| `TurningTest`'s move sends to port 5432, and not 51820 | Narrowly looser: the former packet must now turn nothing, so such a connection is cut. That is the recorded cost of 3-N2's fix |
| `RefillTest` lost K33's mark | As strict, with the new word. Its former input must now go on forwarding. No test shows K33 with a heard agent below level 9 |
| `FailedCommitTest`'s two evictions have a spare switch with room for 2 | Narrowly looser: the former set-up is still in the way below level 9, where it is not tried. K14's third case is stricter |
| `OldDisksTest`'s quarantined witness starts with one agent heard | As strict: that switch still decides it |
| `StolenControllerTest` pushes receipts out of a folder of 16 | As strict in logic. No test has the real 20,000 |
| The ledger's `Cluster.reboot` erases the new note too | As strict: the earlier tests get no help from it |
| `ConnectWaitTest`'s earlier cases have a stream | As strict: the wait with none is 3-T67's fix, and has its own test |
| K32's marked test says that it runs on 3.1.3 | As strict where the bug stays. The older datapath's new test has one flow, and no agent |
| `OpenVswitchTest` waits for the line `repaired` | As strict: the test had a race |
| The load's new excuse for a drain | Narrow: one reason, one switch, and only during the new fault |
| The load's alarms take a failed commit of a network file to have changed any switch | Narrowly looser: a false alarm about such a tenant can pass |
| The load aims at a follower if the fourth voter leads | As strict: the lab crashed there. That leader still meets none of the lab's own faults |
| `Flows` takes entries that turn BFD back for nobody's | Narrowly looser: also one with a further output, or at a port that is no link's |
| The load's 8 s for Open vSwitch, and packets of nobody's address | Stricter |
| `FileCommitTest`, `LostHistoryTest`, `AdoptionTest`, `AdoptionIT`, `KnownCablingBugsIT`, `LabFaultIT`, `ClusterUpgradeIT`, `RestoredLevelTest` | Stricter: a mark is gone, or there are more cases |
| One planted bug follows a moved line. Other fixtures, fakes and names | As strict |

Among the new tests:

- `AuditTrailTest.aCommitIsWrittenDownBeforeItIsBegun` reads the file after the answer, so it doesn't show the order. It fails if the log's thread is a second late.
- `RestartScriptTest`'s lost carrier fails where user namespaces or veth are missing. Other tests of namespaces ask first.
- `StolenControllerTest.itIsNotObeyedOnceItsRevocationCanHaveBeenAnswered` never shows that such an order arrives before the cut.

## The fault model and the known issues

The exceptions for old disks, a removed switch and a moved cable are narrower. These are wider, though the code is no worse:

- **Added:** an old disk that returns to its first machine beside a release before 0.5.0. It has no known issue and no test.
- **Widened:** the silent successor of a replaced voter, and a denial's audit entry beside a full or failed disk.

Two fixes weaken promises. An automatic rollback may close a port to all its tenants. And TCP from a port below 32,768 to a higher one can be cut under an open rule.

Every mark has a known issue. **3-T68 and 3-T79 have no test of what is left.** 3-T80's is outside CI, and has no SCTP. 3-X5's is the kernel's run.
The journal admits more than the known issues do for 3-T60, 3-T69, 3-T77, K9 and K12.

The changelog says more than was shown of L10 (below), of K12, whose 5 s need new agents, and of 3-T67, whose wait is skipped if all connections are refused.
Eight full zones were never tried for 3-T75, nor were the two halves of 3-E1's fix together on the kernel's datapath.

## Arguments

Waiting, a true refusal and a cost in speed or availability count as fixes.

| bug | verdict |
|---|---|
| L10, 3-L1 | **Holds** for machines that are put back whole. **Not** that corrected lists protect no more than the note: a machine that is built anew has its settings and no note, and caches and `/var/tmp` get cleaned |
| K2 | **Doesn't hold** as a failure. The attempt ended the wrong answer in its test, and was undone for one entry's write during an agent's restart, which is the milder bug. A mark on the agent's disk is untried, and waiting is declined |
| K11 | **Declined,** not impossible: tokens could wait for all agents |
| K28 | **Holds** only as a choice between two promises: a commit could be refused while no disk takes its entry |
| K32 | **Stands as a failed attempt** in user space, where it cost other tenants' packets, but on one run each on starved cores. It was not tried on the kernel's datapath |
| K33, 3-T59, 3-T46 | **Hold** |
| 3-N2 | **Holds** that no switch can pass the one and cut the other. Cutting every guess would end more leaks, and is declined |
| 3-T15 | **Holds** for a switch that keeps nothing. But the built-in one could keep a name, and the takeover beside a full database is a choice for availability |
| 3-T58 | **Not shown** that the other tenant loses nothing: it may have been served for most of the window. Barring one attachment is declined |
| 3-T80 | **Holds** for SCTP, by reasoning. The setting for TCP is declined |
| 3-J7, 3-T67 | What is left was not tried, as their entries say |

## Since that reading

The chaos beside other labs also fails for a lost commit, a removed rule or a wrong acceptance. 3-T79 has a marked test. The fault model's new exceptions are gone, and are known issues.
Another reader found those tests, and the longer drain in `ConnectionTrackingTest`, as strict or stricter. Nobody else has read [the mark in the kernel's verdict](../bugs/bystander-reordered.md), which is looser.
