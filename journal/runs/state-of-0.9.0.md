# What release 0.9.0 leaves open

The work on it made `cloud` keep its promises at full size, and mended about a dozen bugs that testers found. It added a spare controller. **Most musts of speed are still missed.**
[The known issues](../../docs/known-issues.md) have each open bug's symptom, [the results](../../docs/results.md) the figures, and [one table](where-the-time-goes.md) shows where the time goes.

## What comes first

These lose packets or give a wrong answer, and have a fix or a trace left to try.

| what | what is left |
|---|---|
| 3-O3, the first use of the underlay after a restore | [One run of four](scripts-for-0.9.0.md) lost 37 probes. It is not traced, and has no test |
| 10-S1, an isolation in a second pause | [A cure is reasoned](../bugs/second-pause-isolated-a-switch.md#what-is-left), and was not tried |
| 9-T8, a link that a mute neighbour keeps closed | [Opening it without an agent](../bugs/return-beside-a-mute-neighbour.md) is not built. It fails any run of `audit.load` that meets it |
| 3-T24, errors that a gateway forges | [The cure](../bugs/icmp-error-outlives-its-rule.md#what-is-left) takes two more entries for each machine, and is not built |
| A refusal that overtakes a removal | [It remains](../bugs/overtaken-removals.md#what-it-doesnt-cover) at a controller that is seconds behind |

5-F1, K11, K12 and the lease of a removed attachment stand [as they did](state-of-0.8.0.md#wrong-answers-that-remain).

## Speed

| what | state | must |
|---|---|---|
| [`release`](release-on-0.9.0.md) at a quarter of the size | 0.74 of the first version's p99, which is no gain over 0.8.0 | 0.5 |
| [`cloud`](where-the-time-goes.md) at full size | A p99 of 4.6 to 6.2 s in three single runs, where it was 84 | 250 ms |
| [The controllers' upgrade at 500 commits a second](the-upgrade-at-500-a-second.md) | 1.1 and 1.7 s, in single runs | 400 ms |
| [Another token beside a flood](../decisions/new-calls-wait-apart.md#what-they-gain) | 360 and 487 ms, in two short runs | 1 s |
| [24,000 switches](24000-switches-on-0.9.0.md) | 2.4 s in one run, beside a starved controller | 500 ms |
| [1,000 machines by edits](../decisions/edits-ahead.md) | 7 to 9 s, in two runs, where it was 13 to 15 | 5 s |

Wide commits gained nothing. The owner's sums, cheap old versions, preparing during the begin and the second cure for the upgrade are not built. Loading, a cold start and the comparison with OVN were not worked on.

## What got worse

- With [G1](../decisions/g1-for-controllers.md) a controller takes 3.8 to 4.8 GiB at full size, where it took 3.3. It also pauses, for up to 216 ms while loading, against an election's 250. Suspect that first when a test meets a needless election.
- A controller that stays slow [delays commits each time it is tried again](../decisions/slow-rounds.md#in-a-real-day). An attempt to show that on the stepped clock failed, so it has no test.
- `hitless queue` doesn't list the calls that wait in their tokens' lines, and P78 was narrowed to say so.
- A commit waits for a refilling switch that it changes, and for a mute leaf that routes through a leaving spine.
- One wave can hold the deciding thread for about 64 ms, where it was 4. A true conflict can wait a quarter of its time just after a handover.
- A call to Neutron that changes nothing makes a version.

## Not built

Translation, counts, rate limits and the log of denials are not begun. `cloud` doesn't send its machines as edits, and has not run with hubs. A returning controller takes no summaries.
`never_whole.py` allows 4 s for an isolation that takes 12 to 15, and so is expected to fail. It was run only in a changed copy.

## The testing

- [Seeds](seeds-for-0.9.0.md): 12 of 18,000 fresh ones failed while the release was built, and one of 2,000 on the final build. So 20,000 have never passed, and a change to a core can still fail the check's 3,000 by luck.
- [The scripts of earlier finds](scripts-for-0.9.0.md): 95 of 143 were run, and 23 of those on the final build.
- [`audit.load`](load-audit-of-0.9.0.md) ran at about a fifth of its default load. The upgrade from 0.6.0 passed, also on the kernel datapath. **The upgrade from 0.8.0 has no passing run:** the one that ended failed by a mistake of the audit. Its correction has had a second reader, since it only makes the clients send `confirmsUpTo` at level 11. No seed that showed a bug was run again with its fix.
- The lines for new calls, blank returns, slow rounds and the driver's fence were read by a tester, and tried only by their authors and in the full-size runs.
- Many new tests were not seen failing first, and most changes were merged without a whole `./check quick`.
- The first whole check, of `f6cf7cce`'s code, passed 4,080 tests and failed one. It missed the planted bug `cut-switch-not-relayed`, since the line that it replaced no longer decided. It now replaces the line that does, and seed 9 catches it.

## Traps

- This release runs at levels 9 to 12. Level 12 is pinned, so the next change of a format takes level 13.
- [Those of 0.8.0](state-of-0.8.0.md#traps) still hold.
- On a kernel with automatic groups, a run at idle priority yields only to processes of its own terminal's group. Beside such a run and two labs, the check took 47 minutes.
