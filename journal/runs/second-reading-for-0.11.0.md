# A second reading of the ledger and the changed tests, for 0.11.0

A model that wrote none of these changes read them, from `fb4715535` to `2969cb7d8`. It ran only the two tests that it mended, and no second reader has checked those two.

## Changed tests

No test was deleted or disabled. Those that are not listed only gained cases, or follow a changed signature.

| what changed | verdict |
|---|---|
| `FrozenMessagesTest` asserts nothing while the newest level has no checksum | **Looser**, until level 14 is pinned and that condition is removed |
| `WaitingWritesTest` gives a collection's write 1.9 s, and not 0.52 s | Looser by design, as the manual now says 2 s. A new test holds it to P43's 14 s in a backlog |
| `FairQueueTest` has a window of up to 16 times the narrowest, and not 8. An owner that is behind narrows it to at most 4 times, and not to the narrowest. Very slow waves take 2 s, and not 0.6 s | Looser by design: the former rule was the bug. New cases bound the window under a flood |
| `CallLinesTest` lets a busy tenant have 256 commits in a turn, and not 32 | Looser by design. The order is checked as before |
| `RebuildTest` sets the former refill rate of 500,000 | As strict for that rate. `MassRefillTest` covers the window that now limits the default |
| `GroupsTest` allows 22 entries at a gateway, and not 20 | Looser by the two entries of 3-T24's fix |
| `ConnectionEndsTest` compares level 10's size with that of level 13, and leaves the new rules out of its list of ends | As strict: a new case pins level 14's two further entries, and a drain must now keep whole rules |
| `BoundPortsTest.andTheSameNetworkCard` became `andTheSameTrunk`, and two set-ups first make their port a trunk | A changed behaviour (AB1), which the changelog states. The former input must now be shut out |
| `BoundPortsTest` lost the marks of Y11 and 3-T21 for sealed interfaces | Stricter there, though Y11's case waits for the interface to be shut out. The case without a seal no longer checked that a returning agent shuts the newcomer out. That is mended |
| `Edge` waits for a port's seal after its first attachment | Narrowly looser: its tests send no packet while a seal is being set |
| `IcmpErrorsTest` lost 3-T24's marks, and `ConnectionOpenersTest` one case of Y10 | Stricter. Y10's other case keeps its mark |
| `TakingAwayTest`, `AdoptionIT`, `NewHoldersTest`, `OutdatedPolicyTest` and `ConnectionOpenersTest` have new marks of known bugs | As strict: no assertion that passed has become a mark |
| `IsolationTest`, `ManyFaultyLinksTest` and `ReturnBesideAMuteNeighbourTest` read the shared table of unusable links | As strict |
| `OvertakenRemovalTest`'s swap is heard at every controller | As strict: both commits must still be refused within 500 ms |
| `ParcelTest`, `EarlyCommitsTest`, `StoredIndexTest`, `HitlessClientTest`, `RepairTest`, `Bench` and `FakeAgent` | As strict: helpers moved, or gained options |
| `Conformance` sends a barrier after its frames | As strict about the frames. The call itself no longer reports an error |
| The lab's `ExpectedChanges` adds the gateways' rules to those stated beside an edit | Narrowly looser. It takes them from the product's `ForgedErrors`, so it can't find a mistake in those. All stated rules are still compared |
| The planted bug `queue-wait-counts-as-own-time` follows its line | As strict |
| The planted bug `rule-01-blank-switch-is-written-to` also removes the refill's guard | It no longer shows that the simulation finds the loss of either guard alone |
| The simulation announces a commit that may remove an attachment just before it delivers it | As strict. It never holds one up between the two, which only `OvertakenRemovalTest` does |
| `TermAndMembersFilesTest` handed over from a member that might no longer lead | The test was wrong. With a change of leader put into its set-up it failed after 90 s. It now hands over from whoever leads until one later term has begun, and passes with that change too. Its assertions are the same |

## Changed promises

| what changed | verdict |
|---|---|
| P78 no longer excepts a busy controller's line | Stronger |
| P300 covers any late controller, for 20 s | Stronger from level 14, and the same below. It now states that the caller must repeat its commit |
| P128 and the fault model except only interfaces without a seal | Stronger. Numbered ports get seals only from level 14 |
| P62 names levels 12 to 14 | Stronger |
| The fault model takes a step of all clocks just before all controllers stop for an outage | **Narrowly weaker.** It used to cover any step while some controller ran |

## The ledger

The reading found no lost commit, wrong answer or different replay. Only `RatisStateMachine` parses the log's entries, and it sees companions. Backups and snapshots come from the store.
Below level 14 nothing is chained or shared. A commit that is taken before a sync covers only entries that the follower already holds. Each write takes a read that was made ahead out of use.

One rare delay remains, by reading alone. A dead process's parcel may land after those of its successor, and `EntryDecoder` then forgets the successor's sequence.
It drops the chained parcels that follow, while `Proposer` counts them as committed. The next unchained parcel applies and finishes the reads, and `LedgerReplica` proposes the records again.
