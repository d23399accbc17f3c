# A third reading of the changed tests, for 0.6.0

A model that wrote none of it read the commits from `1099fa37` to `a36e92b0`, and ran nothing.

| what changed | verdict |
|---|---|
| `GuessedConnectionsTest.itIsCutAgainIfItsRuleHadGoneBefore` has its last assertion under 3-N2's mark | **Looser.** Such a connection now goes on, which is [the recorded cost](../bugs/guess-cut-an-old-connection.md) of 3-T100's fix. "With neither" lost its mark, and is stricter |
| `FileCommitTest`'s new tests of 3-T97 are marked, and 3-T99 refuses only a new tenant | As strict as before the fixes. Both are known issues |
| `JobSchedulerTest` lost 3-A5's mark, and its job has a brief attempt | **Narrowly looser.** A job of over about half a second still waits behind three tokens' files, and a new test asserts that it does. `docs/overload.md` gives the limit, and the known issues don't |
| `BlankLeafTest` lost 3-T79's mark, and compares the routes to one target | Narrowly looser than the marked assertion: a route to an unused target could stay away. Another test sees one such route come |
| `CompilerTest` compiles for the tenant that is there | As strict for that tenant. A new one's refusal has its own test |
| `ConnectWaitTest` lost its marked test of 3-T67 | Stricter: five cases on real sockets replace it |
| `AuditTrailTest` counts no commit that took over a second | As strict, with the new test that the second is awaited |
| `OpenVswitchTest` repeats the change of the fail mode | As strict: each round must end with the right mode and flows, and one with a repair |
| `InterfaceTrial` settles before it gives away a port whose interface had moved | **Looser: a change of the workload.** Two such bindings in quick succession are no longer tried, so a wrong interface after them could hide. A judge that allowed either outcome would keep the case |
| `Referee` ends a rebooted switch's wait for guards only after its next hello | Narrowly looser: drops by the entry that denies all are excused for longer, and without end if no hello comes. No delivery is excused |
| `Referee` asks which links have answered before each verdict on mending | As strict: the same excuses, no longer late |
| `SliceWatch` calls remembered rows stale if the switch was removed while blank | Narrowly looser: if the controllers wrote just those rows first, they would pass for stale too |
| `HeldAnswers` dates a write by its own stamp | Stricter than at `1099fa37`. Narrowly looser than at `a963ec6e`: a repair that puts back the same stamp from an earlier, answered write would date a write that is not yet made. So would the stamp of a write whose other bundles follow the next epoch |
| `LedgerRollback` raises a lost level before its release | As strict: the release must still succeed in the same time |
| `CarriedVersions.stallUntilRoutedAround` | Stricter: one more fault at a trial's end, under the same judges. It asserts nothing itself, and does nothing if no path has a switch in transit. Only 4 seeds in 100 caught its planted bug |
| The planted bug `restore-trusts-a-silent-switch` follows its line into `Ledger` | As strict: the same fault and seeds |
| `audit.kernel` allows the neighbour no reordered datagram, and its guest sets `max-revalidator=8000` | A stricter verdict on **an easier set-up.** It no longer runs Open vSwitch's default, so 3-T83 and whatever else follows a slow pass can't show there. 3-T83's own test only may show it |
| `audit.kernel` tries an SCTP association | Stricter: a heartbeat must be answered |
| `FrozenMessagesTest` has a new checksum for level 9 | As strict: that level is unreleased, and the others are unchanged |
| `OperatorIT`, `ReleaseIT`, `AdoptionIT`, `AdoptionTest` and `UnprovenLinksTest` have more cases | Stricter. 3-T77's mark is on `NORMAL` alone |
| `NetworkCommitTest` holds only four jobs at each controller | As strict: all callers' threads are still held |
| `IntactDiskTest`, `KnownInForceBugsTest`, `ApplyLevelTest`, `MasterNoteTest`, the fakes and `machine.py` share set-up, close or wait | As strict: no assertion changed |

## Since that reading

`InterfaceTrial` has its workload back, and allows both outcomes. What is left of 3-A5 has a mark and a known issue. Two new tests wait longer for a slow machine. Nobody else has read these.
