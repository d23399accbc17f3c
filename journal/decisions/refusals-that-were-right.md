# Two sets of wrong refusals: one was the workload's fault, and one the earlier release's
<!-- topic: Testing -->

## `pressure` promised room that it had given away

`lab generate pressure --scale 0.004 --seed 6602 --seconds 60` [failed with both builds](collection-on-demand.md), with 10 to 13 commits wrongly refused, and with 9 when we ran it again.
We replayed its commits through a count of rules that has no controller in it. The count ran out of room on `leaf-3` at the same requests: `r-825`, `r-833`, `r-838` and so on. So the refusals were true.

A tight leaf's free room is a reserve for everyday commits, and one block for which two tenants race. On ten switches the reserve was 251 rules and the block 173.
Everyday commits use their reserve only gradually, so both racers fitted, and the second took 173 rules of the reserve. The race then tested nothing, either.

The racers' block is now larger than the reserve together with all that everyday commits can free. That changes a workload only where those two come to more than half of a leaf's spare 2%, about 170 rules: where a few leaves get all the commits, as with 300 to a leaf here. At full size a leaf gets one or two. In the changed ones that leaf starts less than 98% full, and is
fuller than that while a racer holds the block. `GeneratorTest` replays this seed, and demands that every expected commit and the first racer fit, and that nothing else does.

## The longer `RollingUpgradeIT` met a bug of 0.2.0

Its one run, at `97f5b4bb` on a starved machine, had three commits refused: "the deadline passed while the tenant's controller could not reach a majority". All three came from `c1`, during 14 s with four leaders.
That sentence ends a refusal only in 0.2.0, which `c1` was running. This build [answers 503](../bugs/late-commits.md) there, as `SilentSwitchTest.noSwitchIsBlamedForALedgerWithoutAMajority` demands.
Nothing that a new controller or client does can keep an old owner from recording that refusal, so the test can still fail in this way if its ledger has no leader for 10 s.

The logs showed two faults in the test itself.

- The way back began at 25 s, whether or not the way there was over. It stopped the new `c1` before that had served, and the two upgrades then went round side by side. It now waits for the first.
- A longer workload can't make the raise meet commits: it came at 451 s. A fault can now hold the commits from some time on until it begins (`holdsCommitsFromMs`). The test keeps its 130 s of commits,
  adds 5 s that wait for the raise, and demands that some commit met it.
